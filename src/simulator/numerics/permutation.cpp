#include "simulator/numerics/permutation.hpp"

#include <bit>

#include "simulator/numerics/columns.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/numerics/permutation.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

// All is whole numbers in plain loops, which the compiler turns into each target's vectors.

/// Distinct words stay distinct, and each bit reaches all upper ones.
HWY_INLINE std::uint32_t scrambled(std::uint32_t word) {
  word = (word ^ word >> 15) * static_cast<std::uint32_t>(philox_multipliers[0]);
  return (word ^ word >> 14) * static_cast<std::uint32_t>(philox_multipliers[1]);
}

HWY_INLINE std::uint32_t round_bits(std::uint32_t part, std::uint32_t key, std::uint32_t member) {
  return scrambled((part ^ key) * static_cast<std::uint32_t>(philox_key_steps[0]) ^ member);
}

void pass_through(const Permutations::Network& shared, bool is_inverse, std::size_t size,
                  const Column<std::uint32_t>& members, std::uint64_t* numbers) {
  const Permutations::Network network = shared;  // A copy cannot alias the stores.
  const std::uint32_t low_mask = ~0U >> (32 - network.low_bits);
  Column<std::uint32_t> high, low;
  for (std::size_t i = 0; i < size; ++i) {
    high[i] = static_cast<std::uint32_t>(numbers[i] >> network.low_bits);
    low[i] = static_cast<std::uint32_t>(numbers[i]) & low_mask;
  }
  for (std::size_t nth = 0; nth < Permutations::rounds; ++nth) {
    const std::size_t round = is_inverse ? Permutations::rounds - 1 - nth : nth;
    const std::uint32_t key = network.keys[round];
    if (round % 2 == 1) {
      for (std::size_t i = 0; i < size; ++i)
        low[i] ^= round_bits(high[i], key, members[i]) >> (32 - network.low_bits);
      continue;
    }
    for (std::size_t i = 0; i < size; ++i) {
      const std::uint32_t shift = (round_bits(low[i], key, members[i]) >> 16) * network.high_values >> 16;
      const std::uint32_t sum = high[i] + (is_inverse ? network.high_values - shift : shift);
      high[i] = std::min(sum, sum - network.high_values);
    }
  }
  for (std::size_t i = 0; i < size; ++i) numbers[i] = std::uint64_t{high[i]} << network.low_bits | low[i];
}

void place_all(const Permutations::Network& network, std::uint64_t limit, Permutations::Task task,
               std::span<std::uint64_t> places) {
  const auto size = static_cast<std::uint32_t>(places.size());
  if (size == 0) return;
  Column<std::uint32_t> members, positions;
  for (std::uint32_t i = 0; i < size; ++i) {
    members[i] = scrambled(task.first_member + i * task.member_step);
    places[i] = task.first_number + std::uint64_t{i} * task.number_step;
  }
  pass_through(network, task.is_inverse, size, members, places.data());

  Column<std::uint64_t> again;
  std::size_t count = 0;
  for (std::uint32_t i = 0; i < size; ++i) {
    if (places[i] < limit) continue;
    positions[count] = i;
    members[count] = members[i];
    again[count++] = places[i];
  }
  while (count > 0) {
    pass_through(network, task.is_inverse, count, members, again.data());
    std::size_t left = 0;
    for (std::size_t i = 0; i < count; ++i) {
      places[positions[i]] = again[left] = again[i];
      positions[left] = positions[i];
      members[left] = members[i];
      left += again[i] < limit ? 0 : 1;
    }
    count = left;
  }
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(place_all);

Permutations::Permutations(std::uint64_t size, const RandomKey& key) : size_(size) {
  constexpr int fewest_bits = 4;  // Smaller parts would need more rounds to mix.
  const auto bits = static_cast<int>(std::bit_width(std::max<std::uint64_t>(size, 1) - 1));
  network_.low_bits = std::max({fewest_bits, bits / 2, bits - 16});
  const std::uint64_t rounded_up = size + (std::uint64_t{1} << network_.low_bits) - 1;
  network_.high_values =
      std::max(1U << fewest_bits, static_cast<std::uint32_t>(rounded_up >> network_.low_bits));
  for (std::uint32_t round = 0; round < rounds; ++round)
    network_.keys[round] = random_block(key, key.first_neuron, round)[0];
}

void Permutations::place(const Task& task, std::span<std::uint64_t> places) const {
  HWY_DYNAMIC_DISPATCH(place_all)(network_, size_, task, places);
}

}  // namespace spikemux::sim
#endif
