#include "simulation/onlooker.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "spikemux/record.hpp"

namespace spikemux::simulation {
namespace {

constexpr Duration report_within = 2s;
constexpr Duration longest_look_period = 100ms;

bool has(const std::vector<Rank>& ranks, Rank rank) {
  return std::count(ranks.begin(), ranks.end(), rank) > 0;
}

}  // namespace

Onlooker::Onlooker(Timeline& timeline, Checker& checker, const Cluster& cluster)
    : timeline_(timeline), checker_(checker), cluster_(cluster) {
  look();
  timeline.start(reader_, [this] {
    while (true) read_record();
  });
}

void Onlooker::watch(Outage outage) {
  outage_ = std::move(outage);
  outage_ends_ = timeline_.now() + outage_.duration;
  outage_job_ = cluster_.jobs_started();
  has_judged_ = false;
  note_activity();
}

void Onlooker::look() {
  timeline_.after(timeline_.chance().up_to(longest_look_period), [this] { look(); });
  for (const Process* process : cluster_.processes()) {
    const std::optional<Liveness> liveness = process->liveness();
    if (!liveness || liveness->waiting_for.empty()) continue;
    timeline_.trace(Detail::disk, "{} waits for [{}] after step {}", process->name,
                    fmt::join(liveness->waiting_for, " "), liveness->done_step);
  }
  const Duration standstill = timeline_.now() - last_activity_;
  if (timeline_.now() >= outage_ends_ || cluster_.jobs_started() != outage_job_ || cluster_.has_result())
    return;
  for (const Outage::Side& side : outage_.sides) {
    if (standstill > outage_.timeout + report_within) judge_timeout(side);
    if (standstill >= report_within && standstill < outage_.timeout - report_within) judge(side);
  }
}

void Onlooker::judge(const Outage::Side& side) {
  if (!std::exchange(has_judged_, true)) ++outages_judged_;
  std::set<Step> done_steps;
  for (const Process* process : cluster_.processes()) {
    const std::optional<Liveness> liveness =
        has(side.ranks, process->rank) ? process->liveness() : std::nullopt;
    if (!liveness) continue;
    done_steps.insert(liveness->done_step);
    const std::vector<Rank>& named = liveness->waiting_for;
    const bool is_among = std::includes(side.missing.begin(), side.missing.end(), named.begin(), named.end());
    if (side.names_all ? named == side.missing : is_among && !named.empty()) continue;
    timeline_.fail(fmt::format("stop: rank {} says that it waits for [{}], not for {}[{}]", process->rank,
                               fmt::join(named, " "), side.names_all ? "" : "some of ",
                               fmt::join(side.missing, " ")));
  }
  if (done_steps.size() > 1) {
    timeline_.fail(
        fmt::format("stop: processes that can talk report the done steps {}", fmt::join(done_steps, ", ")));
  }
}

void Onlooker::judge_timeout(const Outage::Side& side) {
  for (const Process* process : cluster_.processes()) {
    if (!has(side.ranks, process->rank) || !process->liveness()) continue;
    timeline_.fail(fmt::format("stop: rank {} still waits after the timeout", process->rank));
  }
}

void Onlooker::read_record() {
  Chance& chance = timeline_.chance();
  timeline_.sleep(chance.spread(10ms, 1s));
  const Cluster::Place place =
      cluster_.place(chance.one_in(2) ? 0 : chance.below(cluster_.machines().count()));
  const bool was_spoilt = place.volume->is_spoilt;
  const unsigned power_losses = place.volume->power_losses;
  const auto disk =
      make_disk(place.volume, place.computer, [&](DiskStep, const char* operation, const Path& path) {
        if (chance.one_in(2)) timeline_.sleep(chance.spread(10us, 20ms));
        timeline_.trace(Detail::disk, "{} {} on c{}", operation, path.native(), place.computer);
        return false;
      });
  try {
    const Step saved = last_saved_step(*disk, run_folder);
    if (checker_.trusts_marks()) checker_.note_saved(saved);
    checker_.check_record(*disk);
  } catch (const BrokenFile& error) {
    if (!was_spoilt && !place.volume->is_spoilt) timeline_.fail(error.what());
  } catch (const FormatError& error) {
    if (was_spoilt || place.volume->is_spoilt) return;
    if (place.volume->power_losses != power_losses) return;  // which a real reader does not outlive
    timeline_.fail(fmt::format("same record: an undamaged record cannot be read: {}", error.what()));
  }
}

}  // namespace spikemux::simulation
