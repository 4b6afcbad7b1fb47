#include "launch/start/meeting.hpp"

#include <fmt/format.h>

#include <set>

#include "launch/status/outcome.hpp"
#include "launch/status/progress.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration turn_length = 100ms;
constexpr Duration ask_again_after = 1s;
constexpr int questions_per_source = 5;

}  // namespace

Meeting::Meeting(Transport& transport, const Path& folder, std::optional<Manifest> held, StatusFile& status,
                 Duration timeout, RanksOf ranks_of)
    : machines_(transport.machines()),
      member_(transport.rank()),
      gossip_(transport, folder, std::move(held)),
      status_(status),
      timeout_(timeout),
      ranks_of_(std::move(ranks_of)) {}

std::string Meeting::name_of(Rank member) const { return machines_.name(machines_.of(member)); }

bool Meeting::finds_company(Duration limit) {
  while (gossip_.unheard().size() + 1 == machines_.processes()) {
    if (Clock::now() - began_ > limit) return false;
    turn(gossip_.unheard());
  }
  return true;
}

void Meeting::wait_for_all() {
  while (!gossip_.settled()) {
    const std::vector<Rank> unheard = gossip_.unheard();
    if (unheard.empty() && (member_ == 0 || !gossip_.newest())) return;
    turn(unheard.empty() ? std::vector<Rank>{0} : unheard);
  }
}

std::vector<StoredFile> Meeting::fetch_model(const ModelDraft& draft) {
  std::set<Rank> damaged;
  for (;; turn(neighbours_of(member_, machines_.processes()))) {
    for (const auto& offer : gossip_.sources()) {
      const Rank source = offer.first;
      const std::vector<StoredFile>& files = offer.second;
      const auto fetched = [&](const StoredFile& file) { return fetch_file(source, file, draft); };
      if (damaged.contains(source) || !std::all_of(files.begin(), files.end(), fetched)) continue;
      if (find_damage(draft.path(), files).empty()) return files;
      damaged.insert(source);
    }
  }
}

/// False if the source stopped answering.
bool Meeting::fetch_file(Rank source, const StoredFile& file, const ModelDraft& draft) {
  const auto disk = make_system_disk();
  disk->remove(draft.path() / file.name);
  const auto copy = disk->create(draft.path() / file.name);
  for (std::uint64_t offset = 0; offset < file.size;) {
    std::optional<Bytes> piece;
    for (int question = 0; !piece; ++question) {
      if (question == questions_per_source) return false;
      gossip_.ask_for_piece(source, file.name, offset);
      for (const auto end = Clock::now() + ask_again_after; !piece && Clock::now() < end;) {
        turn({source});
        piece = gossip_.take_piece();
      }
    }
    if (piece->empty()) break;  // its copy is cut short, which the checksum will show
    copy->write(offset, *piece);
    offset += piece->size();
  }
  return true;
}

void Meeting::wait_for_neighbours() {
  while (!gossip_.unready_neighbours().empty()) turn(gossip_.unready_neighbours());
}

void Meeting::linger() {
  for (const auto end = Clock::now() + 2 * turn_length; Clock::now() < end;) gossip_.turn(end - Clock::now());
}

void Meeting::turn(const std::vector<Rank>& awaited) {
  if (signals_.wait(0s)) gossip_.request_stop();
  if (gossip_.stop_requested()) {
    linger();
    throw Interrupted("before the run started");
  }
  const TimePoint now = Clock::now();
  ProcessStatus& status = status_.status();
  const auto& manifest = gossip_.newest();
  status.waiting_for = manifest ? ranks_of_(awaited, *manifest) : std::vector<Rank>();
  if (now - last_news_ > timeout_) {
    throw Fault(fmt::format("no word from {} for {}, before the first interval", describe(awaited),
                            time_text(now - last_news_)));
  }
  if (speaks_for_machine(member_, machines_, awaited) && next_complaint_.due(now - began_)) {
    say(fmt::format("waiting for {} to start, {} so far", describe(awaited), time_text(now - began_)));
  }
  status_.publish(now - began_ > 2 * turn_length ? State::waiting : State::building);
  if (gossip_.turn(turn_length)) last_news_ = Clock::now();
}

std::string Meeting::describe(const std::vector<Rank>& members) {
  const std::vector<Rank>& ranks = status_.status().waiting_for;
  const std::string hosts = name_hosts(members, machines_);
  return ranks.empty() ? hosts : fmt::format("{} on {}", name_ranks(ranks), hosts);
}

}  // namespace spikemux::launch
