// InputGrid's adding up of the planes.
#include <algorithm>
#include <utility>

#include "simulator/dynamics/input_grid.hpp"

namespace spikemux::sim {
namespace {

constexpr double not_exact = std::numeric_limits<double>::quiet_NaN();

/// A sum that keeps what each addition rounds away, so that it is rounded only at the end.
class CarefulSum {
 public:
  explicit CarefulSum(double first) : sum_(first) {}

  void add(double term) {
    const double sum = sum_ + term;
    const double taken = sum - sum_;
    lost_ += (sum_ - (sum - taken)) + (term - taken);
    sum_ = sum;
  }
  double value() const { return sum_ + lost_; }

 private:
  double sum_;
  double lost_ = 0;
};

}  // namespace

// The parts in a plane have the sum's sign, so there, too, the last value shows whether it stayed exact.
void InputGrid::add_planes(std::size_t count, double* sums, std::size_t stride) const {
  for (std::size_t i = 0; i < count; ++i) {
    CarefulSum total(sums[i]);
    bool exact = true;
    for (std::size_t plane = 1; plane < planes(); ++plane) {
      const double part = std::exchange(sums[plane * stride + i], 0);
      exact &= std::abs(part) < quanta_[plane] * 0x1p53;
      total.add(part);
    }
    sums[i] = exact ? total.value() : not_exact;
  }
}

void InputGrid::cancel_signs(std::size_t count, double* excitatory, double* inhibitory,
                             std::size_t stride) const {
  for (std::size_t plane = 0; plane < planes(); ++plane, excitatory += stride, inhibitory += stride) {
    const double most = quanta_[plane] * 0x1p53;
    for (std::size_t i = 0; i < count; ++i) {
      const double down = std::exchange(inhibitory[i], 0);
      excitatory[i] = std::max(excitatory[i], -down) < most ? excitatory[i] + down : not_exact;
    }
  }
}

void InputGrid::add_up(std::span<const SourceId> neurons, double* excitatory, double* inhibitory,
                       std::size_t stride) const {
  if (neurons.empty()) return;
  auto target = std::ranges::partition_point(exact_targets_, [&](const ExactTarget& each) {
    return each.neurons.first + each.neurons.size <= neurons.front();
  });
  for (; target != exact_targets_.end() && target->neurons.first <= neurons.back(); ++target) {
    const auto first = std::ranges::lower_bound(neurons, target->neurons.first);
    const auto end = std::lower_bound(first, neurons.end(), target->neurons.first + target->neurons.size);
    const std::ptrdiff_t at = first - neurons.begin();
    if (planes() == 1) {
      target->counted.add_up(end - first, excitatory + at, inhibitory + at, limit());
    } else {
      cancel_signs(end - first, excitatory + at, inhibitory + at, stride);
    }
  }
  if (planes() == 1) return;
  add_planes(neurons.size(), excitatory, stride);
  add_planes(neurons.size(), inhibitory, stride);
}

}  // namespace spikemux::sim
