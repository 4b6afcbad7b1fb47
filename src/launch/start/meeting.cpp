#include "launch/start/meeting.hpp"

#include <fmt/format.h>

#include <set>

#include "launch/start/terms.hpp"
#include "launch/status/progress.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration ask_again_after = 1s;
constexpr Duration answered_within = 2s;
constexpr int questions_per_source = 5;

}  // namespace

Meeting::Meeting(Transport& transport, const Path& folder, Card own, const Settings& settings,
                 RollCall::Clerk clerk, StatusFile& status, RanksOf ranks_of)
    : machines_(transport.machines()),
      member_(transport.rank()),
      courier_(transport, folder, Holdings::of(own).manifest.value_or(Manifest()).files),
      roll_call_(transport, *scheduler_, std::move(own), settings.evict_after, completed(std::move(clerk))),
      status_(status),
      timeout_(settings.timeout),
      ranks_of_(std::move(ranks_of)) {}

RollCall::Clerk Meeting::completed(RollCall::Clerk clerk) {
  clerk.on_objection = std::bind_front(tell_of_objection, std::cref(machines_));
  clerk.on_other_message = std::bind_front(&ModelCourier::on_message, &courier_);
  return clerk;
}

bool Meeting::finds_company(Duration limit) {
  while (roll_call_.cards().empty()) {
    if (scheduler_->now() - began_ > limit) return false;
    turn(card().missing);
  }
  return true;
}

void Meeting::wait_for_terms() {
  while (!card().terms) turn(card().missing);
}

Launchers Meeting::launchers() const {
  RunTerms terms = RunTerms::of(card().terms.value());
  const std::uint64_t wish = Holdings::of(card()).launcher;
  std::uint64_t& number = terms.launchers.at(member_);
  // A member that has slept through the meeting must not go above its successor. It knows that from terms
  // that are younger than itself and name another, or from a late answer: a run that is going answers at
  // once.
  const bool is_overtaken = card().terms.value().drafted > began_ && number > wish;
  if (is_overtaken || (number != wish && scheduler_->now() - began_ > answered_within)) {
    number = wish;
    return terms.launchers;
  }
  Epoch newest = std::max(terms.newest_epoch, number == wish ? 0 : number);
  for (const auto& [member, theirs] : roll_call_.cards()) {
    newest = std::max(newest, Holdings::of(theirs).newest_epoch);
  }
  number = std::max(wish, newest + 1);
  return terms.launchers;
}

std::optional<std::vector<StoredFile>> Meeting::files_held_by(Machine member, Digest model) const {
  const auto theirs = roll_call_.cards().find(member);
  if (theirs == roll_call_.cards().end()) return {};
  const std::optional<Manifest> held = Holdings::of(theirs->second).manifest;
  return held && held->model == model ? std::optional(held->files) : std::nullopt;
}

std::vector<StoredFile> Meeting::fetch_model(Digest model, const ModelDraft& draft) {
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
    roll_call_.call(next);
    for (const auto end = scheduler_->now() + RollCall::beat; scheduler_->now() < end;) turn({next});
  }
}

/// False if the source stopped answering.
bool Meeting::fetch_file(Machine source, const StoredFile& file, const ModelDraft& draft) {
  const auto disk = make_system_disk();
  disk->remove(draft.path() / file.name);
  const auto copy = disk->create(draft.path() / file.name);
  for (std::uint64_t offset = 0; offset < file.size;) {
    std::optional<Bytes> piece;
    for (int question = 0; !piece; ++question) {
      if (question == questions_per_source) return false;
      courier_.ask_for_piece(source, file.name, offset);
      for (const auto end = scheduler_->now() + ask_again_after; !piece && scheduler_->now() < end;) {
        turn({source});
        piece = courier_.take_piece();
      }
    }
    last_news_ = scheduler_->now();
    if (piece->empty()) break;  // its copy is cut short, which the checksum will show
    copy->write(offset, *piece);
    offset += piece->size();
  }
  return true;
}

void Meeting::hold(const Manifest& manifest) {
  Holdings holdings = Holdings::of(card());
  holdings.manifest = manifest;
  courier_.set_files(manifest.files);
  roll_call_.set_holdings(holdings.encode());
  roll_call_.turn();
}

// The first member stays for all others, and they for it.
void Meeting::wait_until_all_hold(Digest model) {
  HostSet awaited = member_ == 0 ? History::blank(machines_.processes()).ran.hosts : HostSet{0};
  const auto is_ready = [&](Machine member) {
    const auto theirs = roll_call_.cards().find(member);
    return member == member_ ||
           (theirs != roll_call_.cards().end() && theirs->second.terms && files_held_by(member, model));
  };
  if (member_ != 0) roll_call_.call(0);
  for (std::erase_if(awaited, is_ready); !awaited.empty(); std::erase_if(awaited, is_ready)) turn(awaited);
}

void Meeting::leave(const std::string& objection) {
  if (!objection.empty()) roll_call_.object(objection);
  for (const auto end = scheduler_->now() + RollCall::beat; scheduler_->now() < end;) {
    roll_call_.wait();
    roll_call_.turn();
  }
}

void Meeting::turn(const HostSet& awaited) {
  if (signals_.wait(0s)) roll_call_.request_stop();
  if (card().wants_stop) {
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
  status_.publish(now - began_ > RollCall::beat ? State::waiting : State::building);
  roll_call_.wait();
  roll_call_.turn();
  if (roll_call_.is_evicted()) throw Evicted();
}

std::string Meeting::describe(const HostSet& members) {
  if (members.empty()) return "the other machines";
  const std::vector<Rank>& ranks = status_.status().waiting_for;
  const std::string hosts = name_hosts(members, machines_);
  return ranks.empty() ? hosts : fmt::format("{} on {}", name_ranks(ranks), hosts);
}

}  // namespace spikemux::launch
