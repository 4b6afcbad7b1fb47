#include "launch/start/startup.hpp"

#include <fmt/format.h>

#include <set>

#include "launch/start/terms.hpp"
#include "launch/status/progress.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration ask_again_after = 1s;
constexpr Duration answered_within = 2s;
constexpr int requests_per_source = 5;

}  // namespace

Startup::Startup(Transport& transport, const Path& folder, MemberState own, const Settings& settings,
                 Agreement::Callbacks callbacks, StatusFile& status, RanksOf ranks_of)
    : machines_(transport.machines()),
      member_(transport.rank()),
      model_transfer_(transport, folder, FolderState::of(own).manifest.value_or(Manifest()).files),
      agreement_(transport, *scheduler_, std::move(own), settings.evict_after,
                 completed(std::move(callbacks))),
      status_(status),
      timeout_(settings.timeout),
      ranks_of_(std::move(ranks_of)) {}

Agreement::Callbacks Startup::completed(Agreement::Callbacks callbacks) {
  callbacks.on_objection = std::bind_front(tell_of_objection, std::cref(machines_));
  callbacks.on_other_message = std::bind_front(&ModelTransfer::on_message, &model_transfer_);
  return callbacks;
}

bool Startup::hears_from_another(Duration limit) {
  while (agreement_.states().empty()) {
    if (scheduler_->now() - began_ > limit) return false;
    turn(state().missing);
  }
  return true;
}

void Startup::wait_for_terms() {
  while (!state().terms) turn(state().missing);
}

Launchers Startup::launchers() const {
  RunTerms terms = RunTerms::of(state().terms.value());
  const std::uint64_t wish = FolderState::of(state()).launcher;
  std::uint64_t& number = terms.launchers.at(member_);
  // A member that has slept through the agreement must not go above its successor. It knows that from terms
  // that are younger than itself and name another, or from a late answer: a run that is going answers at
  // once.
  const bool is_overtaken = state().terms.value().drafted > began_ && number > wish;
  if (is_overtaken || (number != wish && scheduler_->now() - began_ > answered_within)) {
    number = wish;
    return terms.launchers;
  }
  Epoch newest = std::max(terms.newest_epoch, number == wish ? 0 : number);
  for (const auto& [member, theirs] : agreement_.states()) {
    newest = std::max(newest, FolderState::of(theirs).newest_epoch);
  }
  number = std::max(wish, newest + 1);
  return terms.launchers;
}

std::optional<std::vector<StoredFile>> Startup::files_held_by(Machine member, Digest model) const {
  const auto theirs = agreement_.states().find(member);
  if (theirs == agreement_.states().end()) return {};
  const std::optional<Manifest> held = FolderState::of(theirs->second).manifest;
  return held && held->model == model ? std::optional(held->files) : std::nullopt;
}

std::vector<StoredFile> Startup::fetch_model(Digest model, const ModelCopyDraft& draft) {
  std::set<Machine> damaged;
  for (Machine next = 0;; next = (next + 1) % machines_.processes()) {
    for (Machine source = 0; source < machines_.processes(); ++source) {
      const auto files = damaged.contains(source) ? std::nullopt : files_held_by(source, model);
      const auto fetched = [&](const StoredFile& file) { return fetch_file(source, file, draft); };
      if (!files || !std::ranges::all_of(*files, fetched)) continue;
      if (find_damage(draft.path(), *files).empty()) return *files;
      damaged.insert(source);
    }
    if (next == member_) continue;
    agreement_.call(next);
    for (const auto end = scheduler_->now() + Agreement::tick; scheduler_->now() < end;) turn({next});
  }
}

/// False if the source stopped answering.
bool Startup::fetch_file(Machine source, const StoredFile& file, const ModelCopyDraft& draft) {
  const auto disk = make_system_disk();
  disk->remove(draft.path() / file.name);
  const auto copy = disk->create(draft.path() / file.name);
  for (std::uint64_t offset = 0; offset < file.size;) {
    std::optional<Bytes> chunk;
    for (int request = 0; !chunk; ++request) {
      if (request == requests_per_source) return false;
      model_transfer_.ask_for_chunk(source, file.name, offset);
      for (const auto end = scheduler_->now() + ask_again_after; !chunk && scheduler_->now() < end;) {
        turn({source});
        chunk = model_transfer_.take_chunk();
      }
    }
    last_news_ = scheduler_->now();
    if (chunk->empty()) break;  // the source's copy is cut short, which the checksum will show
    copy->write(offset, *chunk);
    offset += chunk->size();
  }
  return true;
}

void Startup::hold(const Manifest& manifest) {
  FolderState folder_state = FolderState::of(state());
  folder_state.manifest = manifest;
  model_transfer_.set_files(manifest.files);
  agreement_.set_folder_state(folder_state.encode());
  agreement_.turn();
}

// The first member stays for all others, and they for it.
void Startup::wait_until_all_hold(Digest model) {
  MachineSet awaited = member_ == 0 ? History::blank(machines_.processes()).ran.machines : MachineSet{0};
  const auto is_ready = [&](Machine member) {
    const auto theirs = agreement_.states().find(member);
    return member == member_ ||
           (theirs != agreement_.states().end() && theirs->second.terms && files_held_by(member, model));
  };
  if (member_ != 0) agreement_.call(0);
  for (std::erase_if(awaited, is_ready); !awaited.empty(); std::erase_if(awaited, is_ready)) turn(awaited);
}

void Startup::leave(const std::string& objection) {
  if (!objection.empty()) agreement_.object(objection);
  for (const auto end = scheduler_->now() + Agreement::tick; scheduler_->now() < end;) {
    agreement_.wait();
    agreement_.turn();
  }
}

void Startup::turn(const MachineSet& awaited) {
  if (signals_.wait(0s)) agreement_.request_stop();
  if (state().wants_stop) {
    leave();
    throw Interrupted("before the run started");
  }
  const TimePoint now = scheduler_->now();
  if (awaited.size() < std::exchange(awaited_, awaited).size()) last_news_ = now;
  status_.status().waiting_for = ranks_of_(awaited_);
  if (now - last_news_ > timeout_) {
    throw Fault(fmt::format("no word from {} for {}, before the first interval", describe(awaited_),
                            time_text(now - last_news_)));
  }
  if (speaks_for_machine(member_, machines_, awaited_) && next_complaint_.due(now - began_)) {
    say(fmt::format("waiting for {} to start, {} so far", describe(awaited_), time_text(now - began_)));
  }
  status_.publish(now - began_ > Agreement::tick ? State::waiting : State::building);
  agreement_.wait();
  agreement_.turn();
  if (agreement_.is_evicted()) throw Evicted();
}

std::string Startup::describe(const MachineSet& members) {
  if (members.empty()) return "the other machines";
  const std::vector<Rank>& ranks = status_.status().waiting_for;
  const std::string names = name_machines(members, machines_);
  return ranks.empty() ? names : fmt::format("{} on {}", name_ranks(ranks), names);
}

}  // namespace spikemux::launch
