// A sum with twice a double's digits, for the few places where exact sums on two grids meet.
#pragma once

#include <cmath>

namespace spikemux::sim {

class LongSum {
 public:
  LongSum& operator+=(double term) {
    const double sum = leading_ + term;
    const double taken = sum - leading_;
    if (std::isfinite(sum)) lost_ += (leading_ - (sum - taken)) + (term - taken);
    leading_ = sum;
    return *this;
  }

  double rounded() const { return leading_ + lost_; }
  /// What the sum exceeds `estimate` by.
  double beyond(double estimate) const { return (LongSum(*this) += -estimate).rounded(); }

 private:
  double leading_ = 0;
  double lost_ = 0;
};

}  // namespace spikemux::sim
