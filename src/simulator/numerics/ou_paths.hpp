// Stationary Ornstein-Uhlenbeck paths of variance 1, whose every point is a function of its key and index.
//
// The points are drawn from coarse to fine. One whose index ends in l hexadecimal zeros is drawn given the
// point 16^l before it and the next one whose index ends in more zeros. That is exact, since the process is
// Markovian. So any point is at most 128 draws away from nothing, and the next one costs one draw.
#pragma once

#include <span>
#include <vector>

#include "simulator/numerics/columns.hpp"
#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

class OuPaths {
 public:
  /// The neurons first ... first + size - 1, which are always asked for the same index.
  struct Run {
    std::uint32_t first = 0;
    std::uint32_t size = 0;
  };

  static constexpr int levels = 8;

  /// A path for each neuron, of which there are at most column_capacity. The runs cover them in order.
  /// Neighbouring points have the correlation exp(-pitch).
  OuPaths(const RandomKey& key, double pitch, std::span<const std::uint32_t> neurons,
          std::span<const Run> runs);

  /// The points at one index for each run, by neuron. Valid until the next call.
  std::span<const double> at(std::span<const std::uint32_t> indices);
  /// Where a run stands. Only going back from there makes all paths begin anew.
  std::uint32_t index_of(std::size_t run) const { return walkers_[run].index; }

  std::size_t bytes() const;

 private:
  static constexpr int digit_bits = 4;
  static constexpr std::uint32_t base = 1U << digit_bits;

  /// The factors of the two given points and of a normal deviate.
  struct Bridge {
    double before = 0;
    double after = 0;
    double noise = 0;
  };

  struct Walker : Run {
    std::uint32_t index = 0;
    int known = levels;  ///< From this level on, ahead() is drawn.
  };

  void begin();
  bool walk_to_next_draw(Walker& walker, std::uint32_t index);
  void draw_ahead(std::span<Walker* const> walkers);
  double* present(const Run& run) { return &points_[run.first]; }
  /// The next points whose index is a multiple of 16^level. A level above the last holds zeros.
  double* ahead(const Run& run, int level) { return &points_[(level + 1) * neurons_.size() + run.first]; }

  RandomKey key_;
  std::array<std::array<Bridge, base>, levels> bridges_;  ///< By level, and by the digit of the point before.
  std::vector<std::uint32_t> neurons_;
  std::vector<Walker> walkers_;
  std::vector<double> points_;  ///< Empty before the first use.
};

}  // namespace spikemux::sim
