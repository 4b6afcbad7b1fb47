// Draws the partners of one seeker at a time: see search.hpp. Draws and trials are numbered for each seeker,
// so how many are made at once changes the speed, and never the result.
#pragma once

#include "simulator/numerics/operations.hpp"
#include "simulator/numerics/rank_set.hpp"
#include "simulator/space/surroundings.hpp"

namespace spikemux::sim {

/// Scratch space for one thread.
class PartnerFinder {
 public:
  /// The kernel's values for the sites' seekers and the `partners`. A pair always has the same site.
  using KernelValues = std::function<void(const Sites&, const SourceId* partners, Column<double>& values)>;

  /// Keeps `search` by reference. It uses `key` for the purposes `connection_source` and `connection_trial`.
  PartnerFinder(const Search& search, KernelValues kernel, const RandomKey& key);

  /// Call one of the next two after it.
  const Surroundings& look_around(SourceId seeker);
  /// Valid until the next call. They are fewer than the search's degree only if no more can be had.
  std::span<const SourceId> find();
  /// An unbiased estimate of the sum of the kernel over all that the seeker may choose, in bounded time.
  double estimate_sum();

 private:
  struct Chance {
    double value;
    SourceId partner;
    std::uint32_t counter;
  };

  void find_by_pair();
  void find_by_trials();
  /// For seekers that have had as many trials as there are candidates.
  void find_in_list();
  void choose_with_repeats();
  void choose_distinct();

  /// The seeker's next `count` random numbers.
  void draw(Operation operation, std::size_t count, Column<double>& numbers);
  /// Queues so many, independently and by their rates.
  void queue_at_random(std::size_t count);
  /// Calls `when_full()`, which must empty the queue.
  template <class WhenFull>
  void queue_all(std::span<const Surroundings::Stretch> stretches, const WhenFull& when_full);
  /// Empties the queue. Those that the seeker may choose go to the sites and the columns beside them.
  void evaluate_queue();
  /// The same, and adds those that pass their trials to the partners.
  void try_queue();

  const Search& search_;
  KernelValues kernel_;
  RandomKey draw_key_;
  RandomKey trial_key_;
  Surroundings surroundings_;
  SourceId seeker_ = 0;
  std::uint32_t draws_ = 0;
  std::uint32_t trials_ = 0;
  std::vector<SourceId> found_;
  std::vector<Chance> chances_;
  RankSet taken_;

  std::size_t queued_ = 0;
  Column<Candidate> queue_;
  Sites sites_;
  Column<SourceId> partners_;
  Column<double> bounds_;
  Column<double> values_;
};

}  // namespace spikemux::sim
