// Makes a sum of doubles independent of the order of its terms.
//
// Doubles add multiples of a power of two, the quantum, exactly up to 2^53 quanta. If all terms have one
// sign, a sum only grows, and its last value shows whether it ever left that range. Where the terms have more
// digits between them than that, a sum is kept in several planes, each with a finer quantum than the one
// before. A term's digits are dealt out to the planes, which all stay exact: a full one carries into the one
// before.
//
// InputSums is this with a ring of steps around it. The inline functions are not for -ffast-math.
#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

namespace spikemux {

class SumGrid {
 public:
  /// A neuron's sum should hold so many large weights, or `volleys` times all of its synapses if that is
  /// more.
  static constexpr double large_weights = 0x1p16;
  static constexpr double volleys = 4;
  /// As exponents of two. These keep every quantum and limit a normal float32.
  static constexpr int finest_quantum = -126;
  static constexpr int highest_limit = 127;

  /// A copy that stays in registers.
  struct Plane {
    double quantum;
    double inverse_quantum;

    /// The term's digits down to the quantum.
    double part_of(double term) const {
      const double quanta = term * inverse_quantum;  // cut off by a cast: std::trunc is a call
      return std::abs(quanta) < 0x1p52 ? static_cast<double>(static_cast<std::int64_t>(quanta)) * quantum
                                       : term;
    }
  };

  /// For whole numbers.
  SumGrid();
  /// For sums below `sum`, with digits down to 2^quantum. So many `terms` need no carry. Throws a UsageError
  /// unless `sum` is above 0 and below 2^highest_limit.
  SumGrid(double sum, double terms, int quantum);

  /// Whether one more plane would reach down to 2^quantum.
  bool reaches_with_two_planes(int quantum) const { return std::ilogb(quanta_.front()) - quantum <= widest_; }
  /// Keeps the first plane, and makes others down to 2^quantum.
  void refine(int quantum) { make_planes(std::ilogb(quanta_.front()), quantum); }

  std::size_t planes() const { return quanta_.size(); }
  std::span<const double> quanta() const { return quanta_; }  ///< By plane.
  Plane plane(std::size_t index) const { return {quanta_[index], inverse_quanta_[index]}; }
  double limit() const { return limit_of(0); }

  /// To the nearest multiple of the last quantum. What is not below the limit, or NaN, becomes infinity.
  double round(double term) const {
    if (!(std::abs(term) < limit())) return std::numeric_limits<double>::infinity();
    const double quanta = std::abs(term) * inverse_quanta_.back();
    return quanta < 0x1p52 ? std::copysign((quanta + 0x1p52 - 0x1p52) * quanta_.back(), term) : term;
  }

  /// Adds a rounded term, or some of its digits, to a sum whose planes lie `stride` apart.
  void add(double term, double* sum, std::size_t stride) const {
    for (std::size_t index = 0; index + 1 < planes(); ++index, sum += stride) {
      const double part = plane(index).part_of(term);
      add_part(index, part, sum, stride);
      term -= part;
    }
    add_part(planes() - 1, term, sum, stride);
  }

  /// Adds a multiple of one plane's quantum. Here `sum` points into that plane.
  void add_part(std::size_t index, double part, double* sum, std::size_t stride) const {
    if (index > 0 && std::abs(*sum + part) >= limit_of(index)) [[unlikely]]
      return add_with_carry(index, part, sum, stride);
    *sum += part;
  }

  /// Gives a sum the one form in which no plane has digits of an earlier one. Before, the first plane may
  /// hold any multiple of the last quantum.
  void normalise(double* sum, std::size_t stride) const;

  /// Turns `count` consecutive sums into their totals, in the first plane, and zeroes the other planes. A
  /// total is its sum rounded to twice a double's digits and then to a double, however the planes hold it.
  /// One that is not exact is NaN or not below the limit.
  void add_up(double* sums, std::size_t count, std::size_t stride) const {
    add_up(sums, count, stride, planes());
  }
  /// For sums that have digits only in the first `used` planes.
  void add_up(double* sums, std::size_t count, std::size_t stride, std::size_t used) const;

 private:
  double limit_of(std::size_t index) const { return quanta_[index] * 0x1p53; }
  void add_with_carry(std::size_t index, double part, double* sum, std::size_t stride) const;
  void make_planes(int first, int last);

  int widest_ = 1;  // the largest step from one quantum's exponent to the next
  std::vector<double> quanta_;
  std::vector<double> inverse_quanta_;
};

}  // namespace spikemux
