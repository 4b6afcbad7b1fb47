#include "base/sum_cells.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/wide_vectors.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux {
namespace {

/// The largest weight is below 2^29 units, so at most one in eight deliveries makes a 32-bit sum carry.
constexpr int weight_digits = 29;
constexpr int float_digits = 24;

/// An amount is 0 where the weight is no whole number of units, or too many. Returns whether none is. It
/// compares bits, since a compiler does not vectorise a choice between floats that may trap.
bool count_units(std::span<const float> weights, float per_unit, std::uint32_t* amounts) {
  constexpr auto most_units = std::bit_cast<std::int32_t>(0x1p30F);
  std::int32_t missed = 0;
  for (std::size_t i = 0; i < weights.size(); ++i) {
    const auto units = std::bit_cast<std::int32_t>(std::abs(weights[i] * per_unit));
    const auto whole =
        static_cast<std::int32_t>(std::bit_cast<float>(units < most_units ? units : most_units));
    const std::int32_t difference = std::bit_cast<std::int32_t>(static_cast<float>(whole)) ^ units;
    amounts[i] = difference == 0 ? whole : 0;
    missed |= difference;
  }
  return missed == 0;
}

template <class Sum>
LargeArray<Sum> make_cells(std::size_t cells) {
  LargeArray<Sum> sums(cells);
  // A page that is read before it is written is mapped twice, and the second time interrupts every worker.
  std::ranges::fill(sums, 0);
  return sums;
}

/// Calls add(sum, i) for each of a batch's cells.
template <class Sum, class Add>
void for_each_cell(Sum* sums, const std::uint32_t* cells, std::size_t size, Add add) {
#pragma GCC unroll 8
  for (std::size_t i = 0; i < size; ++i) {
    prefetch_to_write(sums + cells[i + SumCells::slack]);
    add(sums[cells[i]], i);
  }
}

}  // namespace

double SumCells::unit_for(double small, double largest, double quantum) {
  const double unit = std::max(quantum, std::ldexp(1.0, std::ilogb(largest) + 1 - weight_digits));
  const double finest_digit = std::max(quantum, std::ldexp(1.0, std::ilogb(small) + 1 - float_digits));
  return unit <= finest_digit && unit <= 0x1p90 ? unit : 0;
}

SumCells::SumCells(std::size_t cells, double unit)
    : unit_(unit),
      counts_(make_cells<std::uint32_t>(unit == 0 ? 0 : cells)),
      doubles_(make_cells<double>(unit == 0 ? cells : 0)) {}

std::span<const SumCells::Spill> SumCells::add(const std::uint32_t* cells, std::span<const float> weights) {
  const auto size = static_cast<std::uint32_t>(weights.size());
  if (unit_ == 0) {
    for_each_cell(doubles_.data(), cells, size, [weights](double& sum, std::size_t i) { sum += weights[i]; });
    return {};
  }

  spills_.clear();
  if (amounts_.size() < size) amounts_.resize(size);
  std::uint32_t* amounts = amounts_.data();
  const auto per_unit = static_cast<float>(1 / unit_);
  if (!with_wide_vectors([=] { return count_units(weights, per_unit, amounts); })) {
    for (std::uint32_t i = 0; i < size; ++i) {
      if (amounts[i] == 0 && weights[i] != 0) spills_.push_back({i, weights[i]});
    }
  }
  const auto carry = [&](std::size_t i) __attribute__((noinline, cold)) {
    const auto weight = static_cast<float>(unit_ * 0x1p32);
    spills_.push_back({static_cast<std::uint32_t>(i), std::copysign(weight, weights[i])});
  };
  for_each_cell(counts_.data(), cells, size, [amounts, &carry](std::uint32_t& count, std::size_t i) {
    const std::uint32_t amount = amounts[i];
    if ((count += amount) < amount) [[unlikely]]
      carry(i);
  });
  return spills_;
}

void SumCells::add_to(std::span<double> sums, std::size_t first, bool negative) const {
  const double unit = negative ? -unit_ : unit_;
  for (std::size_t i = 0; i < sums.size(); ++i)
    sums[i] += unit == 0 ? doubles_[first + i] : unit * counts_[first + i];
}

void SumCells::zero(std::size_t first, std::size_t count) {
  if (unit_ == 0) {
    std::fill_n(&doubles_[first], count, 0);
  } else {
    std::fill_n(&counts_[first], count, 0);
  }
}

}  // namespace spikemux
