#include "checkpoint/witness/run_witness.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/witness/shared_folder.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

using Claims = MachineMemory::Claims;

/// Longer than two renewals, since one may fail.
constexpr Duration watch_for_life = 2 * renewal_period + std::chrono::seconds(2);

/// Collective. Ascending, and without repeats.
std::vector<std::uint64_t> union_of_all(Communicator& communicator, std::vector<std::uint64_t> own) {
  const auto merge = [](std::vector<std::uint64_t>& total, const std::vector<std::uint64_t>& part) {
    total.insert(total.end(), part.begin(), part.end());
    std::ranges::sort(total);
    total.erase(std::unique(total.begin(), total.end()), total.end());
  };
  merge(own, {});
  return reduce_lists(communicator, Channel::main, own, merge);
}

std::string folder_text(const Context& context) {
  return (std::filesystem::absolute(context.folder) / "").lexically_normal().parent_path().string();
}

/// Each has two digests. By the second, a machine that is resumed on another port is still itself.
std::vector<Digest> members_of(const Context& context) {
  const Machines& machines = context.communicator.machines();
  const std::string& name = machines.name(machines.of(context.rank()));
  const Digest folder = checksum(text_bytes(folder_text(context)));
  std::array<char, 256> host{};  // Tunnels can give several machines one address.
  gethostname(host.data(), host.size() - 1);
  const std::string place = fmt::format("{} {}", name.substr(0, name.rfind(':')), host.data());
  return union_of_all(context.communicator,
                      {checksum(text_bytes(name), folder), checksum(text_bytes(place), folder)});
}

std::string place_of(const Context& context) {
  const Machines& machines = context.communicator.machines();
  const Machine others = machines.count() - 1;
  return fmt::format("{} on {}{}", folder_text(context), machines.name(machines.of(0)),
                     others == 0 ? "" : fmt::format(" and {} more machine{}", others, others > 1 ? "s" : ""));
}

/// A branch that has saved no step of its own may yet begin from another one.
Digest digest_of_history(const Context& context, Step step, Digest history) {
  return step > context.origin_step() ? mix(context.model + mix(history)) | 1 : 0;
}

}  // namespace

RunWitness::RunWitness(Communicator& communicator, const RunOptions& options, RunObserver& observer)
    : communicator_(communicator),
      options_(options),
      observer_(observer),
      custody_(communicator, options, observer),
      stand_by_(communicator, options.witness) {
  stand_by_.keep(own_claims(), 0);
}

void RunWitness::consult(Context& context, Epoch remembered) {
  const WitnessOptions& own = options_.witness;
  roll_ = call_roll_of_disks(context, remembered, own.idle_disks);
  members_ = members_of(context);
  const Claims own_claims = this->own_claims();
  claims_ = union_of_all(communicator_, {own_claims.numbers.begin(), own_claims.numbers.end()});
  std::erase(claims_, 0);
  const auto word = [&](bool is_given) { return is_given && !has_recovered_ ? 1U : 0U; };
  const std::vector<std::uint64_t> words =
      all_reduce(communicator_, Channel::main,
                 {word(own.accepts_missing_disks), word(own.accepts_new_witness),
                  own_claims.has_won ? 1U : 0U, word(options_.accepts_lost_steps)},
                 Reduction::max);
  is_start_ = words[2] == 0;
  accepts_loss_ = words[3] != 0;
  accepts_missing_disks_ = words[0] != 0 || own.trusts_first_machine;

  const TimePoint asked = communicator_.scheduler().now();
  if (context.rank() == 0) {
    custody_.inquire({.stored = roll_.witness,
                      .stored_in = roll_.witness_named_in,
                      .has_marks = roll_.newest.epoch != 0,
                      .accepts_new_witness = words[1] != 0,
                      .accepts_loss = accepts_loss_,
                      .is_start = is_start_,
                      .offers_run_folder = may_split() && context.sites.count() == 1});
  }
  await_witness_call(communicator_, Channel::main);
  refuse_if(custody_.lost().empty() ? "" : describe_lost_witness());
  // What has slowed this read, such as a silent member of etcd, slows a live run's renewals too.
  refuse_rivals(watch_for_life + (communicator_.scheduler().now() - asked));
  const WitnessRecord record = custody_.record() != nullptr ? *custody_.record() : WitnessRecord();
  // One that is behind the disks has been put back itself.
  const bool vouches = custody_.record() != nullptr && !custody_.is_displaced() &&
                       record.saved.order() >= NamedSave{roll_.newest.epoch, roll_.newest.saved}.order();
  const std::vector<std::uint64_t> told =
      all_reduce(communicator_, Channel::main,
                 {record.epoch, record.saved.epoch, record.saved.step, vouches ? 1U : 0U}, Reduction::max);
  newest_epoch_ = std::max(newest_epoch_, told[0]);
  // Files are named by their epoch, so the run's holder must have the latest.
  if (told[0] >= context.epoch) std::rethrow_exception(go_back(context, "the witness knows a later epoch"));
  last_saved_ = {.epoch = told[1], .saved = static_cast<Step>(told[2])};
  vouches_ = told[3] != 0;
  find_a_place(context);
  context.witness = this;
}

/// Collective. A run needs all its members, so it cannot be live elsewhere if one of them is here.
void RunWitness::refuse_rivals(Duration watch) {
  const WitnessRecord* const record = custody_.record();
  std::string refusal;
  bool watches = false;
  if (record != nullptr && std::ranges::count(claims_, record->claim) == 0) {
    const auto is_here = [&](Digest member) { return std::ranges::binary_search(members_, member); };
    watches = is_start_ && !has_passed_call(record->saved.step) && !record->has_ended &&
              std::ranges::none_of(record->members, is_here);
    if (is_start_) {
      claims_.push_back(record->claim);
    } else {
      refusal =
          fmt::format("the run has gone on without these processes, in {}, and is saved up to step {} there",
                      record->place, record->saved.step);
    }
  }
  Scheduler& scheduler = communicator_.scheduler();
  // The peers take part, so that they do not time out.
  for (const TimePoint end = scheduler.now() + watch;
       holds_anywhere(communicator_, Channel::main, watches);) {
    if (record != nullptr) scheduler.sleep(std::chrono::milliseconds(200));
    if (record != nullptr && custody_.has_changed()) {
      refusal =
          fmt::format("the run is still going on in {}; stop it there first, or try this copy with branch",
                      record->place);
    }
    await_witness_call(communicator_, Channel::main);
    watches = record != nullptr && refusal.empty() && scheduler.now() < end;
  }
  refuse_if(refusal);
}

bool RunWitness::wants_one(const Context& context) const { return context.sites.count() > 1 || may_split(); }

/// Sets the context's witness. All machines must have seen a folder under that name, or it may be a copy.
void RunWitness::find_a_place(Context& context) {
  Bytes own;
  if (ByteWriter output(own); context.rank() == 0) {
    const std::optional<WitnessName> name = custody_.name();
    const WitnessRecord* const record = custody_.record();
    const bool is_proved =
        record != nullptr && name == roll_.witness && std::ranges::includes(record->members, members_);
    output.array(name ? name->address : std::string());
    output.varint(name && is_folder_address(name->address) && !is_proved ? 1 : 0);
    if (!name && wants_one(context)) {
      for (const std::string& folder : custody_.candidates()) output.array(folder);
    }
  }
  const Bytes told = any_of_all(communicator_, std::move(own));
  ByteReader input(told);
  std::string address = input.empty() ? "" : input.text();  // A stand-in for rank 0 says nothing.
  if (!input.empty() && input.varint() != 0) {
    if (const std::string obstacle = obstacle_to_witness(context, address); !obstacle.empty()) {
      refuse_if(
          fmt::format("{} cannot be the run's witness: {}; give --witness a folder that all machines share, "
                      "or an etcd:// address",
                      address, obstacle));
    }
  }
  while (address.empty() && !input.empty()) {
    const std::string folder = input.text();
    if (!obstacle_to_witness(context, folder).empty()) continue;
    address = folder;
    if (context.rank() == 0) custody_.choose(address);
    await_witness_call(communicator_, Channel::main);
  }
  if (!address.empty()) {
    const std::uint64_t key = custody_.name().value_or(WitnessName()).key;
    context.witness_name = {address, all_reduce(communicator_, Channel::main, {key}, Reduction::max)[0]};
  } else if (may_split()) {
    refuse_if(
        "--evict-after needs a witness, and the machines share no folder that could be one; give --witness a "
        "folder that they share or an etcd:// address, or give --evict-after never");
  }
}

void RunWitness::throw_if_passed() const {
  const Step saved = last_saved_.saved;
  if (!has_passed_call(saved)) return;
  throw StepPassed(
      fmt::format("the run is saved up to step {}, as its witness says, and cannot end at step {}; "
                  "let it go as far, or add --accept-lost-steps, which gives up at least {} steps",
                  saved, options_.last_step, saved - options_.last_step),
      saved);
}

void RunWitness::claim(const Context& context, const Simulation& simulation, Step step,
                       const std::string& loss) {
  const auto objection = [&](const NamedSave& saved) -> std::string {
    const std::optional<Interval> given_up = simulation.taken_back();
    if (accepts_loss_ || (given_up && given_up->first <= saved.step && saved.step <= given_up->last))
      return {};
    const std::string& address = context.witness_name.value().address;
    if (step < saved.step) {
      return fmt::format(
          "the run was saved up to step {}, as its witness {} says, but that checkpoint cannot be loaded "
          "here: "
          "{}; resume on the machines that have it, or add --accept-lost-steps to recompute from step {}, "
          "which gives up {} steps",
          saved.step, address, loss, step, saved.step - step);
    }
    if (saved.history == 0 ||
        saved.history == digest_of_history(context, saved.step, simulation.history(saved.step)))
      return {};
    return fmt::format(
        "the run was saved up to step {} with other changes than these folders have, as its witness {} says; "
        "resume on the machines that saved it, or add --accept-lost-steps to go on with these folders, which "
        "gives up those {} steps",
        saved.step, address, saved.step);
  };

  std::string refusal;
  std::vector<std::uint64_t> claims;
  if (context.rank() == 0) {
    claims.push_back(communicator_.scheduler().random() | 1);
    if (const WitnessRecord* const record = custody_.record()) {
      claims.push_back(record->claim);
      refusal = objection(record->saved);
    }
    if (refusal.empty() && !vouches_ && !roll_.is_whole() && !accepts_missing_disks_ && !accepts_loss_)
      refusal = describe_missing_disks(context);
  }
  refuse_if(refusal);
  // The swap may take effect after rank 0 has died. Its successor must know the claim for its own.
  claims = concatenate_all(communicator_, claims);
  remember(context, claims, !context.witness_name);
  if (context.witness_name) {
    communicator_.barrier(Channel::main);
    bool has_won = false;
    if (context.rank() == 0) {
      // A new record begins with what the disks have reported.
      NamedSave saved;
      if (const Step first = std::min(step, roll_.newest.saved); custody_.record() == nullptr && first > 0)
        saved = {roll_.newest.epoch, first, digest_of_history(context, first, simulation.history(first))};
      has_won = custody_.claim({.claim = claims.front(),
                                .epoch = context.epoch,
                                .members = members_,
                                .place = place_of(context),
                                .saved = saved},
                               claims_, [&](const NamedSave& named) { return objection(named).empty(); });
      if (has_won && (is_start_ || context.witness_name != roll_.witness))
        custody_.leave_pointers(context.epoch);
    }
    await_witness_call(communicator_, Channel::main);
    if (!holds_anywhere(communicator_, Channel::main, has_won))
      std::rethrow_exception(go_back(context, "the witness's record has changed"));
    remember(context, {}, true);
  }
  tell(context);
}

void RunWitness::name_save(const Context& context, const Mark& mark, std::optional<Digest> history) {
  if (context.rank() == 0 && history) history = digest_of_history(context, mark.saved, *history);
  // This process may have been replaced, and its abort could reach its successor's peers. The next join
  // decides.
  if (context.rank() == 0 && !custody_.name_save(mark.epoch, mark.saved, history, mark.ended))
    std::rethrow_exception(go_back(context, "another epoch has claimed the run"));
  await_witness_call(communicator_, checkpoint_channel);
}

Claims RunWitness::own_claims() const {
  if (MachineMemory* const memory = options_.witness.memory)
    return is_first_on_machine(communicator_) ? memory->claims() : Claims();
  const Communicator::Impl& process = communicator_.impl();
  return process.claimed_folder == options_.folder.native() ? process.claims : Claims();
}

void RunWitness::remember(const Context& context, std::span<const std::uint64_t> numbers, bool has_won) {
  Claims claims = own_claims();
  std::vector<std::uint64_t> all(numbers.begin(), numbers.end());
  for (const std::uint64_t earlier : claims.numbers) {
    if (std::ranges::count(all, earlier) == 0) all.push_back(earlier);
  }
  all.resize(claims.numbers.size());
  std::ranges::copy(all, claims.numbers.begin());
  claims.has_won |= has_won;
  const WitnessName name = context.witness_name.value_or(WitnessName());
  claims.address = {};
  name.address.copy(claims.address.data(), claims.address.size() - 1);
  claims.key = name.key;
  stand_by_.keep(claims, context.epoch);
  communicator_.impl().claimed_folder = options_.folder;
  communicator_.impl().claims = claims;
  if (options_.witness.memory != nullptr && is_first_on_machine(communicator_))
    options_.witness.memory->note_claims(claims);
}

/// Collective.
void RunWitness::refuse_if(const std::string& own_reason) const {
  const std::string reason = any_text_of_all(communicator_, own_reason);
  if (reason.empty()) return;
  if (is_start_) throw InputError(reason);
  throw Fault(reason);
}

std::string RunWitness::describe_lost_witness() const {
  if (roll_.newest.epoch == 0 && !roll_.witness) {
    return fmt::format(
        "this folder's last run of this model had the witness {}, which has no intact record of it. Mount "
        "that again, or "
        "if you have removed that run and want to begin anew, add --new-witness",
        custody_.lost());
  }
  const std::string further = roll_.is_whole() || accepts_missing_disks_
                                  ? ""
                                  : "; if the run has not gone further on the disks that are missing, also "
                                    "add --accept-missing-disks";
  return fmt::format(
      "the run's witness {} has no intact record of it. Mount that again, or name its new place with "
      "--witness. If the record is lost for good, end the run's processes on all other machines, and add "
      "--new-witness{}",
      custody_.lost(), further);
}

std::string RunWitness::describe_missing_disks(const Context& context) const {
  const std::string lack = roll_.lacks_an_owner
                               ? "some of the run's disks are missing or old"
                               : fmt::format("only {} of the run's {} disks {} here and up to date",
                                             roll_.present, roll_.wanted, roll_.present == 1 ? "is" : "are");
  return fmt::format(
      "{}, and {} tell whether the others have saved further; resume with all of them, or if the run has not "
      "gone "
      "further there, end its processes there and add --accept-missing-disks",
      lack, context.witness_name ? "its witness is too new or too old to" : "it has no witness to");
}

void RunWitness::tell(const Context& context) const {
  if (!is_start_ || !is_first_on_machine(communicator_)) return;
  if (context.witness_name && context.witness_name != roll_.witness) {
    observer_.on_notice(fmt::format("the run's witness is {}; keep its record there for as long as the run",
                                    context.witness_name->address));
  } else if (!context.witness_name && context.sites.count() > 1 && !options_.witness.trusts_first_machine) {
    observer_.on_notice(
        "the run has no witness, since its machines share no folder. So it cannot use --evict-after, and a "
        "start that lacks any disk needs --accept-missing-disks; --witness gives it one");
  }
}

}  // namespace spikemux::checkpoint
