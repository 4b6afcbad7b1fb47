#include "simulation/generations/successions.hpp"

#include <fmt/ranges.h>

#include "simulation/generations/story.hpp"

namespace spikemux::simulation {
namespace {

using namespace launch;

constexpr Duration timeout = 60s;

/// What the machines were doing when they were replaced.
enum class Old : std::uint8_t { simulating, resuming, switched_off };
/// What becomes of one of the disks that stay.
enum class Fate : std::uint8_t { intact, lost, put_back };

/// The story's own fleet has the replaced machines. A second one has their successors, and the machines that
/// stay move between the two.
class SuccessionStory final : public Story {
 public:
  SuccessionStory(Timeline& timeline, Chance& plan, bool has_witness)
      : Story(timeline, plan.between(2, 5), 5s), plan_(plan), later_(timeline, all_.size(), {}) {
    const Machine disks = plan_.between(2, all_.size()), first = plan_.pick(all_);
    const Machine replaced_disks = plan_.one_in(2) ? 1 : plan_.between(1, disks - 1);
    bad_disk_ = plan_.between(replaced_disks, disks - 1);
    for (const Machine nth : all_) {
      const Machine disk = nth < disks ? nth : static_cast<Machine>(plan_.below(disks));
      for (Fleet* fleet : {&fleet_, &later_}) {
        Fleet::Node& node = (*fleet)[(first + nth) % all_.size()];
        node.disk = disk;
        node.limits = {evicts_ ? std::optional(evict_after_) : std::nullopt, timeout, timeout};
      }
    }
    replaced_ = those_of(all_, [&](Machine machine) { return fleet_[machine].disk < replaced_disks; });
    staying_ = without(all_, replaced_);
    later_.record = fleet_.record;
    fleet_.record->is_asked = has_witness;
    fleet_.on_loss = later_.on_loss = [this] { result.loses_steps = true; };
  }

  Succession result;

 private:
  void plot() override {
    start_all();
    fleet_.record->late_one_in = plan_.pick({0, 10, 100});
    go_away();
    run_with_successors();
    silence_witness();
    come_back();
    timeline_.sleep(timeout);
    result.is_refused = fleet_.record->refusals > 0;
  }

  void go_away() {
    timeline_.trace(Detail::events, "hosts {} of {}, on {} of {} disks, are {}; old {}, fate {}, evicts {}",
                    fmt::join(replaced_, ","), all_.size(), fleet_.disks_of(replaced_), fleet_.disks_of(all_),
                    are_paused_ ? "paused" : "cut off", static_cast<int>(old_), static_cast<int>(fate_),
                    evicts_);
    for (const Machine machine : replaced_) {
      if ((backed_up_disks_ >> fleet_[machine].disk.value() & 1) != 0)
        later_[machine].folder = fleet_[machine].folder;
    }
    fleet_.cut(routes_around(replaced_));
    for (const Machine machine : old_ == Old::simulating ? staying_ : all_) fleet_.crash(machine);
    if (old_ == Old::resuming) std::ranges::for_each(replaced_, std::bind_front(&Fleet::start, &fleet_));
    timeline_.sleep(plan_.spread(1ms, 1s));
    left_at_ = timeline_.now();
    for (const Machine machine : replaced_) process(machine).pauses += are_paused_ ? 1 : 0;
    timeline_.sleep(plan_.spread(1ms, timeout / 2));
  }

  void silence_witness() {
    if (plan_.one_in(3)) fleet_.record->away_until = timeline_.now() + plan_.spread(100ms, timeout / 2);
  }

  /// Nobody ends the replaced machines, and the user gives no word.
  void run_with_successors() {
    silence_witness();
    for (const Machine machine : staying_) later_[machine].folder = fleet_[machine].folder;
    std::ranges::for_each(all_, std::bind_front(&Fleet::start, &later_));
    timeline_.sleep(plan_.spread(1s, 3 * timeout));
    std::ranges::for_each(all_, std::bind_front(&Fleet::crash, &later_));
  }

  void come_back() {
    for (const Machine machine : staying_) {
      Fleet::Node& node = fleet_[machine];
      const Fate fate = node.disk == bad_disk_ ? fate_ : Fate::intact;
      const Fleet::Folder earlier = node.folder;
      node.folder = later_[machine].folder;
      if (fate != Fate::intact) node.folder = fate == Fate::lost ? Fleet::Folder() : earlier;
    }
    const Duration away = timeline_.now() - left_at_;
    for (const Machine machine : replaced_) {
      if (are_paused_) {
        timeline_.after(0s, [this, machine] { timeline_.unpause(process(machine)); });
      } else if (!evicts_ && away > timeout) {
        fleet_.crash(machine);  // Its ranks have given up.
      }
      if (old_ != Old::switched_off) continue;
      fleet_.start(machine);
    }
    if (!stay_cut_off_) fleet_.heal(routes_around(replaced_));
    std::ranges::for_each(staying_, std::bind_front(&Fleet::start, &fleet_));
  }

  Chance& plan_;
  Fleet later_;
  bool evicts_ = plan_.one_in(2);
  Old old_ = plan_.pick({Old::simulating, Old::resuming, Old::switched_off});
  bool are_paused_ = plan_.one_in(3) && old_ != Old::switched_off;
  Fate fate_ = plan_.pick({Fate::intact, Fate::lost, Fate::put_back});
  std::uint64_t backed_up_disks_ = plan_.bits();  // Their successors bring a copy of the folder.
  Machine bad_disk_ = 0;
  MachineSet replaced_;
  MachineSet staying_;
  bool stay_cut_off_ = plan_.one_in(4);
  Duration left_at_{};
};

}  // namespace

Succession play_succession(std::uint64_t seed, bool has_witness, StackPool& stacks, Detail detail) {
  Timeline timeline(seed, stacks, detail);
  Chance plan(~seed);
  SuccessionStory story(timeline, plan, has_witness);
  if (const Verdict verdict = story.tell(); verdict.violation)
    throw Error(fmt::format("seed {}: {}", seed, *verdict.violation));
  return story.result;
}

}  // namespace spikemux::simulation
