#include "launch/start/session/startup.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <set>
#include <thread>

#include "launch/folder/checks/identity.hpp"
#include "launch/folder/guards/folder_lock.hpp"
#include "launch/rank/rank_notes.hpp"
#include "launch/status/facts.hpp"
#include "launch/status/progress.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration ask_again_after = 1s;
constexpr Duration longest_patience = 4s;
constexpr std::size_t shortest_chunk = 16 << 10;
/// A short start is seen through, so that the ranks can stop in order.
constexpr Duration patience_while_loading = 1s;

}  // namespace

Startup::Startup(Transport& transport, const Group& group, const Path& folder, MemberState own,
                 const Settings& settings, Agreement::Callbacks callbacks, StatusFile& status,
                 RanksOf ranks_of)
    : transport_(transport),
      group_(group),
      machines_(transport.machines()),
      member_(transport.rank()),
      model_transfer_(transport, folder, FolderState::of(own).manifest.value_or(Manifest()).files),
      agreement_(transport, *scheduler_, std::move(own), completed(std::move(callbacks), folder)),
      status_(status),
      timeout_(settings.timeout),
      progress_timeout_(settings.progress_timeout),
      ranks_of_(std::move(ranks_of)) {}

Agreement::Callbacks Startup::completed(Agreement::Callbacks callbacks, const Path& folder) {
  callbacks.shares_disk = members_in(folder);
  callbacks.on_objection = std::bind_front(tell_of_objection, std::cref(machines_));
  callbacks.on_other_message = std::bind_front(&ModelTransfer::on_message, &model_transfer_);
  callbacks.is_displaced = group_.is_displaced;
  return callbacks;
}

bool Startup::hears_from_another(Duration limit) {
  while (agreement_.states().empty() && !state().missing_are_reading) {
    if (scheduler_->now() - began_ > limit) return false;
    turn(state().missing);
  }
  return true;
}

Path Startup::origin_of_others() const {
  for (const auto& [member, theirs] : agreement_.states()) {
    if (theirs.run != 0) continue;
    if (Path origin = FolderState::of(theirs).origin.folder; !origin.empty()) return origin;
  }
  return {};
}

std::optional<Terms> Startup::terms_of_others() const {
  for (const auto& [member, theirs] : agreement_.states()) {
    if (theirs.terms && !theirs.terms->body.empty()) return theirs.terms;
  }
  return {};
}

void Startup::wait_for_terms(const std::function<OriginState(const Path& origin)>& survey,
                             const std::function<void(const Terms& of_others)>& on_left_out) {
  FolderState own = FolderState::of(state());
  for (bool is_left_out = false; !state().terms;) {
    const bool asks = own.origin.lacks_command && own.origin.folder.empty();
    if (const Path origin = asks ? origin_of_others() : Path(); !origin.empty()) {
      while_busy([&] { own.origin = survey(origin); });
      own.origin.lacks_command = true;
      agreement_.set_folder_state(own.encode());
    }
    if (state().waits_outside && !is_left_out) {
      if (const std::optional<Terms> terms = terms_of_others(); terms && RunTerms::of(*terms).manifest) {
        is_left_out = true;
        on_left_out(*terms);
        mention("the run goes on without this machine, which waits for a place in it");
      }
    }
    // It was allowed to start so much later.
    if (state().missing_are_reading && !state().waits_outside)
      limit_loading(scheduler_->now() - began_ - timeout_);
    turn(state().missing);
  }
}

void Startup::limit_loading(Duration waited) const {
  if (waited >= progress_timeout_)
    throw Fault("another machine is still loading the model after " + time_text(progress_timeout_));
}

Launchers Startup::launchers() const {
  RunTerms terms = RunTerms::of(state().terms.value());
  const std::uint64_t wish = FolderState::of(state()).launcher;
  std::uint64_t& number = terms.launchers.at(member_);
  // A member that has slept through the agreement must not go above its successor. It knows that from terms
  // that are younger than itself and name another, or from its own clock.
  const bool is_overtaken = state().terms.value().drafted > began_ && number > wish;
  if (is_overtaken || (number != wish && group_.time_slept() > Duration())) {
    number = wish;
    return terms.launchers;
  }
  Epoch newest = std::max(terms.newest_epoch, number == wish ? 0 : number);
  for (const auto& [member, theirs] : agreement_.states()) {
    newest = std::max({newest, theirs.attended, FolderState::of(theirs).newest_epoch});
  }
  number = std::max(wish, newest + 1);
  return terms.launchers;
}

std::optional<std::vector<StoredFile>> Startup::files_held_by(Machine member, const Manifest& agreed) const {
  const auto theirs = agreement_.states().find(member);
  if (theirs == agreement_.states().end()) return {};
  const std::optional<Manifest> held = FolderState::of(theirs->second).manifest;
  // A member that was turned away may hold the same model as a branch with other restarts or origin.
  return held && held->model == agreed.model && other_identity(agreed, *held).empty()
             ? std::optional(held->files)
             : std::nullopt;
}

std::vector<StoredFile> Startup::fetch_model(const Manifest& agreed, const ModelCopyDraft& draft) {
  std::set<Machine> damaged;
  for (;; look_for_holders()) {
    for (Machine source = 0; source < machines_.processes(); ++source) {
      const auto files = damaged.contains(source) ? std::nullopt : files_held_by(source, agreed);
      const auto fetched = [&](const StoredFile& file) { return fetch_file(source, agreed, file, draft); };
      if (!files || !std::ranges::all_of(*files, fetched)) continue;
      bool is_intact = false;
      while_busy([&] { is_intact = find_damage(draft.path(), *files).empty(); });
      if (is_intact) return *files;
      damaged.insert(source);
    }
  }
}

/// They leave, and a corrected command could not go on under these terms.
void Startup::refuse_if_all_holders_do(const Manifest& agreed) const {
  std::string objection;
  for (const auto& [member, theirs] : agreement_.states()) {
    if (!files_held_by(member, agreed)) continue;
    if (theirs.objection.empty() || !theirs.has_command_of(state())) return;
    objection = theirs.objection;
  }
  if (!objection.empty())
    throw InputError("the machines that have the model refuse the command: " + objection);
}

/// Asks one more member for its state, and takes a tick.
void Startup::look_for_holders() {
  last_asked_ = (last_asked_ + 1) % machines_.processes();
  if (last_asked_ == member_) return;
  agreement_.call(last_asked_);
  for (const auto end = scheduler_->now() + tick; scheduler_->now() < end;) turn({last_asked_});
}

/// False if the source stopped answering.
bool Startup::fetch_file(Machine source, const Manifest& agreed, const StoredFile& file,
                         const ModelCopyDraft& draft) {
  const auto disk = make_system_disk();
  std::unique_ptr<File> copy;
  while_busy([&] {
    disk->remove(draft.path() / file.name);
    copy = disk->create(draft.path() / file.name);
  });
  for (std::uint64_t offset = 0; offset < file.size;) {
    const std::optional<Bytes> chunk = fetch_chunk(source, agreed, file.name, offset);
    if (!chunk) return false;
    if (chunk->empty()) break;  // the source's copy is cut short, which the checksum will show
    while_busy([&] { copy->write(offset, *chunk); });
    offset += chunk->size();
  }
  return true;
}

// Many members may share the source's link. So chunks shrink until they hold no other message up, a request
// is repeated ever more rarely, and a source is left only for another.
std::optional<Bytes> Startup::fetch_chunk(Machine source, const Manifest& agreed, const std::string& name,
                                          std::uint64_t offset) {
  chunk_bytes_ = std::clamp(chunk_bytes_, shortest_chunk, ModelTransfer::longest_chunk);
  const TimePoint asked = scheduler_->now();
  for (Duration patience = ask_again_after;; patience = std::min(2 * patience, longest_patience)) {
    model_transfer_.ask_for_chunk(source, name, offset, chunk_bytes_);
    for (const auto end = scheduler_->now() + patience; scheduler_->now() < end;) {
      turn({source});
      std::optional<Bytes> chunk = model_transfer_.take_chunk();
      if (!chunk) {
        refuse_if_all_holders_do(agreed);
        continue;
      }
      clock_.note_news();
      chunk_bytes_ = scheduler_->now() - asked < tick / 2 ? 2 * chunk_bytes_ : chunk_bytes_ / 2;
      return chunk;
    }
    if (patience < longest_patience) continue;
    look_for_holders();
    const auto is_other_holder = [&](const auto& entry) {
      return entry.first != source && files_held_by(entry.first, agreed);
    };
    if (std::ranges::any_of(agreement_.states(), is_other_holder)) return {};
  }
}

void Startup::offer(const std::function<void(FolderState&)>& change) {
  FolderState folder_state = FolderState::of(state());
  change(folder_state);
  model_transfer_.set_files(folder_state.manifest.value().files);
  agreement_.set_folder_state(folder_state.encode());
  agreement_.turn();
}

void Startup::while_busy(const std::function<void()>& work) {
  std::jthread deputy([this](const std::stop_token& end) {
    const std::stop_callback wake(end, [this] { transport_.wake(); });
    try {
      turn_until([&] { return end.stop_requested(); });
    } catch (const std::exception& error) {
      // The folder must be whole before it is left, or taken back.
      const Dismissal why = agreement_.dismissal();
      if (why != Dismissal::run_finished && why != Dismissal::run_refused) group_.end_now(outcome_of(error));
    }
  });
  work();
}

void Startup::start_together() {
  agreement_.set_phase(Phase::ready);
  Duration loading{};
  turn_until([&, looked = scheduler_->now()]() mutable {
    if (agreement_.may_start()) return true;
    const TimePoint before = std::exchange(looked, scheduler_->now());
    if (clock_.awaited().empty())
      limit_loading(loading += looked - before);  // a silent machine has the timeout
    return false;
  });
  agreement_.set_phase(Phase::running);
  agreement_.turn();
  if (signal_) kill(getpid(), signal_->first);  // for the ranks, which can stop in order
}

void Startup::turn_until(const std::function<bool()>& is_done) {
  while (!is_done()) turn(state().terms ? agreement_.silent_at_start() : state().missing);
}

void Startup::leave(const std::string& objection) {
  if (!objection.empty()) agreement_.object(objection);
  for (const auto end = scheduler_->now() + tick; scheduler_->now() < end;) {
    agreement_.wait();
    agreement_.turn();
  }
}

void Startup::turn(const MachineSet& awaited) {
  heed_signals();
  show_waiting(awaited);
  agreement_.wait();
  agreement_.turn();
  if (agreement_.dismissal() == Dismissal::run_finished)
    throw NotNeeded(launch::describe(Dismissal::run_finished));
  if (agreement_.dismissal() == Dismissal::run_refused) throw InputError(agreement_.refusal());
  if (agreement_.dismissal() != Dismissal::none) throw Fault(launch::describe(agreement_.dismissal()));
}

void Startup::heed_signals() {
  const TimePoint now = scheduler_->now();
  if (const auto number = signals_.wait(0s); number && !signal_) signal_.emplace(*number, now);
  if (signal_ && (!state().terms || now - signal_->second > patience_while_loading))
    agreement_.request_stop(stop_for(signal_->first));
  if (state().stop == Stop::none) return;
  leave();
  throw Interrupted("before the run started");
}

void Startup::show_waiting(const MachineSet& awaited) {
  const TimePoint now = scheduler_->now();
  const bool waits = !state().terms || !awaited.empty();
  clock_.look(state(), awaited, now);
  if (clock_.silence() > timeout_) {
    throw MachinesMissing(fmt::format("no word from {} for {}, before the first interval", describe(awaited),
                                      time_text(clock_.silence())),
                          clock_.lost());
  }
  if (!waits) next_complaint_.reset();
  const Duration waited = state().terms ? clock_.silence() : now - began_;
  if (waits && !state().waits_outside && speaks_for_machine(member_, machines_, awaited) &&
      next_complaint_.due(waited)) {
    mention(fmt::format("waiting for {} to start, {} so far", describe(awaited), time_text(waited)));
  }
  const bool shows_wait = waits && waited > tick;
  status_.status().state = shows_wait ? State::waiting : State::building;
  status_.status().waiting_for = ranks_of_(shows_wait ? awaited : MachineSet());
  if (shows_wait) state_wait(status_.status().waiting_for);
  status_.refresh_sparingly();
}

std::string Startup::describe(const MachineSet& members) const {
  if (members.empty()) return "the other machines";
  const std::vector<Rank> ranks = ranks_of_(members);
  const std::string names = name_machines(members, machines_);
  return ranks.empty() ? names : fmt::format("{} on {}", name_ranks(ranks), names);
}

}  // namespace spikemux::launch
