#include "simulator/numerics/ou_paths.hpp"

#include <bit>
#include <cmath>

#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/math.hpp"
#include "simulator/numerics/rows.hpp"

namespace spikemux::sim {
namespace {

/// The share of the variance that a point this far away leaves open.
double open_variance(double distance) { return -math::expm1(-2 * distance); }

}  // namespace

OuPaths::OuPaths(const RandomKey& key, double pitch, std::span<const std::uint32_t> neurons,
                 std::span<const Run> runs)
    : key_(key), neurons_(neurons.begin(), neurons.end()) {
  for (const Run& run : runs) walkers_.push_back({run});
  for (int level = 0; level < levels; ++level) {
    const double stride = pitch * static_cast<double>(std::uint64_t{1} << (digit_bits * level));
    const double decay = math::exp(-stride), near = open_variance(stride);
    if (level == levels - 1) {  // Nothing is known beyond these points.
      bridges_[level].fill({decay, 0, std::sqrt(near)});
      continue;
    }
    bridges_[level].back() = {0, 1, 0};  // That point belongs to a coarser level.
    for (std::uint32_t digit = 0; digit + 1 < base; ++digit) {
      const double rest = stride * (base - 1 - digit);
      const double far = open_variance(rest), whole = open_variance(stride + rest);
      bridges_[level][digit] = {decay * (far / whole), math::exp(-rest) * (near / whole),
                                std::sqrt(near * (far / whole))};
    }
  }
}

void OuPaths::begin() {
  Sites sites;
  sites.size = neurons_.size();
  std::ranges::copy(neurons_, sites.neurons.begin());
  std::fill_n(sites.counters.begin(), sites.size, 0);
  sites.pad();
  Column<double> deviates;
  draw_normal(key_.with_attempt(1), sites, deviates);  // The point 2^32 has the counter 0 too.
  points_.resize((levels + 2) * neurons_.size());
  std::copy_n(deviates.begin(), sites.size, points_.begin());
  for (Walker& walker : walkers_) {
    walker.index = 0;
    walker.known = levels;
  }
}

/// Takes the steps that need no draw. False if they reach `index`.
bool OuPaths::walk_to_next_draw(Walker& walker, std::uint32_t index) {
  while (walker.index != index) {
    const int level = (31 - std::countl_zero(walker.index ^ index)) / digit_bits;
    if (level < walker.known) return true;
    std::copy_n(ahead(walker, level), walker.size, present(walker));
    walker.index = ((walker.index >> (digit_bits * level)) + 1) << (digit_bits * level);
    walker.known = level + 1;
  }
  return false;
}

/// Each walker gets to know one finer level. Its index is a multiple of that level's stride.
void OuPaths::draw_ahead(std::span<Walker* const> walkers) {
  Sites sites;
  for (Walker* walker : walkers) {
    --walker->known;
    std::copy_n(&neurons_[walker->first], walker->size, &sites.neurons[sites.size]);
    std::fill_n(&sites.counters[sites.size], walker->size,
                walker->index + (1U << (digit_bits * walker->known)));
    sites.size += walker->size;
  }
  sites.pad();
  Column<double> deviates;
  draw_normal(key_, sites, deviates);
  const double* own = deviates.data();
  for (const Walker* walker : walkers) {
    const int level = walker->known;
    const Bridge& bridge = bridges_[level][(walker->index >> (digit_bits * level)) % base];
    combine_rows({bridge.before, bridge.after, bridge.noise},
                 {present(*walker), ahead(*walker, level + 1), own}, {ahead(*walker, level), walker->size});
    own += walker->size;
  }
}

std::span<const double> OuPaths::at(std::span<const std::uint32_t> indices) {
  const auto is_ahead = [](const Walker& walker, std::uint32_t index) { return walker.index <= index; };
  if (points_.empty() || !std::ranges::equal(walkers_, indices, is_ahead)) begin();
  std::array<Walker*, column_capacity> drawing;
  for (;;) {
    std::size_t count = 0;
    for (std::size_t i = 0; i < walkers_.size(); ++i) {
      if (walk_to_next_draw(walkers_[i], indices[i])) drawing[count++] = &walkers_[i];
    }
    if (count == 0) return {points_.data(), neurons_.size()};
    draw_ahead({drawing.data(), count});
  }
}

std::size_t OuPaths::bytes() const {
  return sizeof *this + neurons_.size() * (sizeof neurons_[0] + (levels + 2) * sizeof(double)) +
         walkers_.size() * sizeof(Walker);
}

}  // namespace spikemux::sim
