#include "spikemux/sum_grid.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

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

/// Returns what the addition rounds away.
inline double add_to(double& sum, double term) {
  const double before = std::exchange(sum, sum + term);
  const double taken = sum - before;
  return (before - (sum - taken)) + (term - taken);
}

bool has_digits(const double* numbers, std::size_t count) {
  std::uint64_t bits = 0;
  for (std::size_t i = 0; i < count; ++i) bits |= std::bit_cast<std::uint64_t>(numbers[i]);
  return bits != 0;
}

/// Adds a plane's parts to the totals, and what that rounds away to `lost`. The plane keeps what that rounds
/// away in turn, which is hardly ever anything.
void add_plane(double* parts, double limit, std::size_t count, double* totals, double* lost) {
  for (std::size_t i = 0; i < count; ++i) {
    const double part = parts[i];
    double total = totals[i];
    parts[i] = add_to(lost[i], add_to(total, part));
    totals[i] = if_exact(total, part, limit);
  }
}

/// The nearest double to the exact sum of any terms.
double rounded_sum(std::span<const double> terms) {
  std::vector<double> pieces;  // ascending, with no digit in common (Shewchuk, 1997)
  for (double term : terms) {
    for (double& piece : pieces) piece = add_to(term, piece);
    pieces.push_back(term);
    std::erase(pieces, 0.0);
  }
  double sum = 0, error = 0;
  for (; error == 0 && !pieces.empty(); pieces.pop_back()) error = add_to(sum, pieces.back());
  // The smaller pieces matter only if the error is a tie.
  const bool is_past_tie = !pieces.empty() && (pieces.back() < 0) == (error < 0);
  return is_past_tie && (sum + 2 * error) - sum == 2 * error ? sum + 2 * error : sum;
}

/// For a sum of which add_plane() has left something in the planes. It zeroes those. The result depends on
/// the sum's value alone.
[[gnu::cold, gnu::noinline]] double total_with_rests(double* sum, double lost, std::size_t planes,
                                                     std::size_t stride) {
  std::vector<double> terms = {lost};
  for (std::size_t plane = 0; plane < planes; ++plane) terms.push_back(std::exchange(sum[plane * stride], 0));
  const auto beyond = [&](double first, double second) {
    std::vector<double> all = terms;
    all.insert(all.end(), {-first, -second});
    return rounded_sum(all);
  };
  const double nearest = beyond(0, 0), rest = beyond(nearest, 0);
  if (!std::isfinite(nearest) || beyond(nearest, rest) == 0) return nearest;
  // Records rest on adding with two doubles, in which digits beyond both do not decide a tie.
  const double other = std::nextafter(nearest, std::copysign(HUGE_VAL, rest));
  return other + beyond(other, 0);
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

void SumGrid::normalise(double* sum, std::size_t stride) const {
  add(std::exchange(*sum, 0), sum, stride);
  for (std::size_t index = planes() - 1; index > 0; --index) {
    double& own = sum[index * stride];
    if (!(std::abs(own) < limit_of(index))) return;  // It is not exact, which must still show.
    const double carried = plane(index - 1).part_of(own);
    own -= carried;
    add_part(index - 1, carried, sum + (index - 1) * stride, stride);
  }
}

void SumGrid::add_up(double* sums, std::size_t count, std::size_t stride, std::size_t used) const {
  if (used == 1) return;
  if (used == 2)
    return with_wide_vectors(
        [=, limit = limit_of(1)] { add_second_plane(sums + stride, limit, count, sums); });
  with_wide_vectors([=, this] {
    std::array<double, 256> lost;  // so that a total is rounded only at the end
    for (std::size_t first = 0; first < count; first += lost.size()) {
      const std::size_t size = std::min(lost.size(), count - first);
      double* totals = sums + first;
      std::fill_n(lost.begin(), size, 0);
      bool has_rests = false;
      for (std::size_t plane = 1; plane < used; ++plane) {
        double* parts = totals + plane * stride;
        if (!has_digits(parts, size)) continue;
        add_plane(parts, limit_of(plane), size, totals, lost.data());
        has_rests = has_rests || has_digits(parts, size);
      }
      if (!has_rests) {
        for (std::size_t i = 0; i < size; ++i) totals[i] += lost[i];
        continue;
      }
      for (std::size_t i = 0; i < size; ++i) {
        bool has_rest = false;
        for (std::size_t plane = 1; plane < used; ++plane) has_rest |= totals[plane * stride + i] != 0;
        totals[i] = has_rest ? total_with_rests(totals + i, lost[i], used, stride) : totals[i] + lost[i];
      }
    }
  });
}

}  // namespace spikemux
