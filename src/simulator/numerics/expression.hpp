// A formula of random numbers, such as 1.5 + lognormal(0, 0.5), as a tree. Like a distribution's, its value
// is a pure function of a key and a site, and has the same bits at every vector width.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "simulator/numerics/operations.hpp"
#include "simulator/numerics/possible_values.hpp"
#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

/// A number that the caller knows for each site, such as something about a connection's two neurons.
struct ExpressionInput {
  std::string_view name;
  ValueRange range;
  bool is_whole = false;
  std::string_view unmet_need = {};  ///< If not empty, it cannot be used here.
};

class Expression {
 public:
  /// A position among the terms. Each term is the operand of at most one other, so all draw independently.
  using TermId = std::uint32_t;

  struct Term {
    Operation operation = Operation::number;
    std::vector<TermId> operands = {};
    double number = 0;  ///< Its value; for uniform_int, how many there are; for an input, its position.
    std::uint32_t stream = 0;  ///< Counts the random terms, from 1.
    PossibleValues values = {};
    Digest digest = 0;
    std::uint32_t series = 0;  ///< Of a redraw: which series of keys its further tries take.
  };

  /// Of a fixed sample, the same for every seed. It may size things, but nothing may rely on it as a bound.
  struct Sample {
    static constexpr std::size_t size = 4 * column_capacity;

    double mean = 0;
    double mean_probability = 0;  ///< Of the values clipped to 0 ... 1.
    double smallest = infinity;   ///< By magnitude, but for zeros.
    double largest = 0;
  };

  explicit Expression(std::span<const ExpressionInput> inputs = {}) : inputs_(inputs.begin(), inputs.end()) {}

  /// The last term is the whole. One that has a single possible value becomes that number.
  /// A redraw with the `number` 1 takes the first series whatever it holds, as in release 0.7.0.
  TermId add(Operation operation, std::vector<TermId> operands, double number = 0);
  /// After the last add(). Throws InputError if its redraws keep less than `least_kept_share`.
  void finish();

  const Term& term(TermId id) const { return terms_[id]; }
  const Term& whole() const { return terms_.back(); }
  const Sample& sample() const { return sample_; }
  std::size_t bytes() const;
  bool has_random_terms() const { return streams_ != 0; }
  bool has_inputs() const { return read_inputs_ != 0; }
  bool reads(std::size_t input) const { return (read_inputs_ >> input & 1) != 0; }

  /// No value lies outside it while the inputs keep within these narrower ranges.
  ValueRange range_within(std::span<const ExpressionInput> inputs) const;

  /// `inputs` has a column beside the sites for each input, of which those that it reads() are filled.
  /// Throws InputError if a redraw misses a million times.
  void evaluate(const RandomKey& key, const Sites& sites, std::span<const Column<double>> inputs,
                Column<double>& values) const;

 private:
  std::vector<ExpressionInput> inputs_;
  std::vector<Term> terms_;
  std::uint32_t streams_ = 0;
  std::uint64_t read_inputs_ = 0;
  Sample sample_;
};

}  // namespace spikemux::sim
