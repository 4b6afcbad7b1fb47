// A whole run of up to thousands of processes in virtual time, with a local disk on each machine and a
// checkpoint after every interval. A script takes it from phase to phase, and learns what each one cost.
#pragma once

#include "simulation/host.hpp"
#include "simulation/large/metered_network.hpp"
#include "simulation/volume.hpp"
#include "simulation/witness_store.hpp"

namespace spikemux::simulation {

struct Conditions {
  std::uint64_t seed = 1;      ///< Decides the network's delays.
  Duration start_spread{};     ///< Between the first machine's start and the last's.
  Duration longest_wake_up{};  ///< See MeteredNetwork.
  bool blocks_datagrams = false;
};

struct Phase {
  bool has_settled = false;
  Duration took{};
  Costs costs;
};

class LargeRun {
 public:
  using Ranks = std::vector<Rank>;

  /// Returns when `script` has.
  LargeRun(Machines machines, const Conditions& conditions, const std::function<void(LargeRun&)>& script);
  ~LargeRun();

  Ranks ranks_on(const std::vector<Machine>& machines) const;
  /// Until the moment at which `rank` learns that a further step is done. Others may not know yet.
  void await_done_step(Rank rank);
  /// At random, ascending.
  std::vector<Machine> draw_machines(Machine count);

  Capacity& capacity() { return network_.network().capacity(); }
  void set_delay(Duration each_way) { network_.network().set_delay(each_way); }
  /// All ranks that any other names while `paused` is so. The pause then ends.
  std::set<Rank> named_in_pause(Rank paused, Duration lasts);
  /// The packets a second on a machine's link, once `paused` has been so for a while. The pause then ends.
  double load_in_long_pause(Machine machine, Rank paused);

  /// Until all simulate, or else until all wait for the `absent`, which then never start.
  Phase start(const Ranks& absent = {});
  /// An interval and its checkpoint.
  Phase save();
  /// For as long as it `lasts`, `rank` takes so much longer for each interval.
  Phase slow_down(Rank rank, Duration delay, Duration lasts);
  /// Until all others name these ranks and one done step, or else for as long as it `lasts`. The pause then
  /// ends. Those of the ranks that are paused `first` have been so for 3 s when it begins.
  Phase pause(const Ranks& ranks, std::optional<Duration> lasts = {}, const Ranks& first = {});
  /// Until `observer`, which twice stands still for 0.45 s, names the paused rank and no other.
  Phase pause_beside_starved(Rank paused, Rank observer);
  /// Until all others name the paused rank. They stand still themselves from `from` to `to`.
  Phase pause_beside_paused(Rank paused, Duration from, Duration to);
  /// Until each side names the other, or else for as long as it `lasts`. The cut then heals.
  Phase cut_off(const std::vector<Machine>& side, std::optional<Duration> lasts = {});
  /// The second cut begins as soon as all have done a step after the first. Then until a save.
  Phase cut_off_twice(const std::vector<Machine>& side, Duration each);
  /// How many ranks outside `side` one of them has named while a cut healed.
  std::size_t named_after_healing() const { return named_after_healing_.size(); }
  bool all_know_that_datagrams_are_blocked() const;
  /// By one with an empty disk, until all simulate again.
  Phase replace(Machine machine);
  /// From a request to stop until all have left.
  Phase stop();

 private:
  class Process;

  void start_process(Rank rank, Duration delay);
  std::vector<Route> routes_around(const std::vector<Machine>& side) const;
  Ranks all_but(const Ranks& ascending) const;
  bool all(const std::function<bool(const Process&)>& holds) const;
  bool agree_on(const Ranks& observers, const Ranks& missing) const;
  Phase measure(const std::function<bool()>& has_settled);
  /// It took until `holds` began to hold for good.
  Phase measure_for(Duration span, const std::function<bool()>& holds);

  Machines machines_;
  Conditions conditions_;
  Model model_;
  StackPool stacks_;
  Timeline timeline_;
  WitnessStore witnesses_{timeline_};
  MeteredNetwork network_;
  std::vector<std::shared_ptr<Volume>> volumes_;
  Actor director_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<Process*> current_;
  std::set<Rank> named_after_healing_;
};

}  // namespace spikemux::simulation
