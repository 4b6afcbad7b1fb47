#include "spikemux/sum_grid.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/wide_vectors.hpp"
#include "spikemux/errors.hpp"

namespace spikemux {
namespace {

constexpr int double_digits = 53;

int exponent_above(double value) { return std::ilogb(value) + 1; }

/// The parts have their sum's sign, so here, too, the last value shows whether they stayed exact. It works on
/// the bits, since a compiler does not vectorise a choice between doubles that may trap.
inline double if_exact(double total, double part, double limit) {
  constexpr auto nan = std::bit_cast<std::uint64_t>(std::numeric_limits<double>::quiet_NaN());
  const bool is_exact = std::bit_cast<std::int64_t>(std::abs(part)) < std::bit_cast<std::int64_t>(limit);
  return std::bit_cast<double>(std::bit_cast<std::uint64_t>(total) | (is_exact ? 0 : nan));
}

/// Adds a plane's parts to the totals, and what that rounds away to `lost`.
void add_plane(double* parts, double limit, std::size_t count, double* totals, double* lost) {
  for (std::size_t i = 0; i < count; ++i) {
    const double part = parts[i];
    const double sum = totals[i] + part;
    const double taken = sum - totals[i];
    lost[i] += (totals[i] - (sum - taken)) + (part - taken);
    totals[i] = if_exact(sum, part, limit);
    parts[i] = 0;
  }
}

/// The same for the only further plane: what one addition rounds away cannot change its result.
void add_second_plane(double* parts, double limit, std::size_t count, double* totals) {
  for (std::size_t i = 0; i < count; ++i) totals[i] = if_exact(totals[i] + parts[i], parts[i], limit);
  std::fill_n(parts, count, 0);
}

}  // namespace

SumGrid::SumGrid() { make_planes(0, 0); }

SumGrid::SumGrid(double sum, double terms, int quantum) {
  if (!(sum > 0 && sum < std::ldexp(1.0, highest_limit) && terms >= 1 && std::isfinite(terms)))
    throw UsageError(fmt::format("{} terms up to a sum of {} cannot be added exactly", terms, sum));
  widest_ = std::max(1, double_digits - exponent_above(terms));
  // Digits to spare go half to the limit and half to precision.
  const int coarse = std::max(exponent_above(sum) - double_digits, finest_quantum);
  const int fine = std::clamp(quantum, finest_quantum, highest_limit);
  const int spare = fine >= coarse ? fine - coarse : std::max(0, widest_ - (coarse - fine));
  // With two planes, a third way to spend them is on more terms in the second.
  const int share = spare / (fine >= coarse ? 2 : 3);
  const int first = std::min(coarse + share, highest_limit - double_digits);
  make_planes(first, fine >= coarse ? first : std::max(fine - share, finest_quantum));
}

void SumGrid::make_planes(int first, int last) {
  quanta_.clear();
  for (int exponent = first; exponent > last; exponent -= widest_)
    quanta_.push_back(std::ldexp(1.0, exponent));
  quanta_.push_back(std::ldexp(1.0, last));
  inverse_quanta_.clear();
  for (const double quantum : quanta_) inverse_quanta_.push_back(1 / quantum);
}

/// It carries the whole limit. So the plane keeps its parts' sum modulo that, in whatever order they came.
void SumGrid::add_with_carry(std::size_t index, double part, double* sum, std::size_t stride) const {
  const double limit = limit_of(index);
  // Releases up to 0.5.0 could save a plane that was no longer exact. That must still show.
  if (std::abs(*sum) >= limit || std::abs(part) >= limit) {
    *sum += part;
    return;
  }
  const double full = std::copysign(limit, part);
  *sum = (*sum - full) + part;
  add_part(index - 1, full, sum - stride, stride);
}

void SumGrid::add_up(double* sums, std::size_t count, std::size_t stride) const {
  if (planes() == 1) return;
  if (planes() == 2)
    return with_wide_vectors(
        [=, limit = quanta_[1] * 0x1p53] { add_second_plane(sums + stride, limit, count, sums); });
  with_wide_vectors([=, quanta = quanta()] {
    std::array<double, 256> lost;  // so that a total is rounded only at the end
    for (std::size_t first = 0; first < count; first += lost.size()) {
      const std::size_t size = std::min(lost.size(), count - first);
      double* totals = sums + first;
      std::fill_n(lost.begin(), size, 0);
      for (std::size_t plane = 1; plane < quanta.size(); ++plane)
        add_plane(totals + plane * stride, quanta[plane] * 0x1p53, size, totals, lost.data());
      for (std::size_t i = 0; i < size; ++i) totals[i] += lost[i];
    }
  });
}

}  // namespace spikemux
