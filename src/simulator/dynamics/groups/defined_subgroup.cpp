#include "simulator/dynamics/groups/defined_subgroup.hpp"

#include "simulator/equations/columns.hpp"
#include "simulator/equations/neuron_equations.hpp"
#include "spikemux/prefetch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/groups/defined_subgroup.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/groups/subgroup_input-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using equations::column_lanes;
using Own = NeuronEquations::Input;

/// Takes a subgroup through its steps, a column of neurons at a time.
class DefinedUpdate {
 public:
  DefinedUpdate(Subgroup& subgroup, const SubgroupInput& input, const SubgroupOutput& output)
      : subgroup_(subgroup),
        input_(input),
        output_(output),
        equations_(*subgroup.shape.model->equations),
        program_(equations_.step),
        columns_(program_, std::min(padded(subgroup.size), column_lanes)) {
    for (std::size_t i = 0; i < equations_.coefficients; ++i) {
      if (!subgroup.varies(coefficient::common + i))
        columns_.fill(equations_.variables + i, subgroup.numbers[coefficient::common + i]);
    }
  }

  void advance(std::size_t first) {
    first_ = first;
    size_ = std::min(column_lanes, subgroup_.size - first);
    load();
    for (std::size_t row = 0; row < input_.rows.size(); ++row) {
      const double step = input_.rows[row].step;
      if (reads(Own::step_number)) columns_.fill(equations_.slot_of(Own::step_number), step);
      for (std::size_t port = 0; port < input_.ports.size(); ++port) take_port(port, row);
      prefetch_next_column(row);
      run_columns(program_, columns_[0], size_);
      keep_results(step);
    }
    for (std::size_t i = 0; i < equations_.variables; ++i) {
      for (std::size_t lane = 0; lane < size_; lane += lanes)
        hn::Store(hn::Load(d, columns_[i] + lane), d, &subgroup_.at(first_ + lane, variable::common + i));
    }
  }

 private:
  bool reads(Own input) const { return program_.reads[equations_.slot_of(input)]; }
  double* column_of(std::size_t input) const { return columns_[equations_.slot_of(input)]; }

  void load_line(std::size_t line, double* column) const {
    for (std::size_t lane = 0; lane < size_; lane += lanes)
      hn::Store(hn::Load(d, &subgroup_.at(first_ + lane, line)), d, column + lane);
  }

  void load() const {
    for (std::size_t i = 0; i < equations_.variables; ++i) load_line(variable::common + i, columns_[i]);
    for (std::size_t i = 0, line = subgroup_.variables; line < subgroup_.lines; ++i) {
      if (subgroup_.varies(coefficient::common + i)) load_line(line++, columns_[equations_.variables + i]);
    }
    const double* currents = input_.ports[0].drive.current;
    for (std::size_t lane = 0; lane < size_; lane += lanes) {
      hn::Store(currents != nullptr ? hn::Load(d, currents + first_ + lane) : hn::Zero(d), d,
                column_of(Own::current) + lane);
      hn::Store(hn::IfThenElseZero(hn::FirstN(d, std::min(lanes, size_ - lane)), hn::Set(d, 1)), d,
                column_of(Own::is_neuron) + lane);
    }
    for (const std::uint32_t place : output_.frozen) {
      if (place >= first_ && place < first_ + size_) column_of(Own::is_neuron)[place - first_] = 0;
    }
    for (std::size_t lane = 0; reads(Own::neuron_number) && lane < padded(size_); ++lane)
      column_of(Own::neuron_number)[lane] = output_.neurons[first_ + std::min(lane, size_ - 1)];
  }

  /// A part with each step. After the last column, the next subgroup's numbers follow.
  void prefetch_next_column(std::size_t row) const {
    const std::size_t lines = subgroup_.lines * column_lanes / max_doubles, rows = input_.rows.size();
    const double* next = subgroup_.blocks() + subgroup_.offset_of(padded(first_ + size_));
    for (std::size_t line = row; line < lines; line += rows) prefetch(next + line * max_doubles);
  }

  void take_port(std::size_t number, std::size_t row) const {
    const PortInput port = input_.ports[number];  // The stores cannot alias a copy.
    const StepRow at = input_.rows[row];
    const std::size_t first = first_, size = size_;
    double* const positive = column_of(Own::first_port + 2 * number);
    const V limit = hn::Set(d, port.network.limit);
    for (std::size_t lane = 0; lane < size; lane += lanes) {
      const std::size_t used = std::min(lanes, size - lane);
      V excitatory, inhibitory;
      take_input<Input::any>(port.network, at.offset + first + lane, used, true, excitatory, inhibitory);
      const Mask exact = are_exact(excitatory, inhibitory, limit);
      if (HWY_UNLIKELY(!hn::AllTrue(d, exact)))
        note_overflow(bits_of(d, hn::Not(exact), used), first + lane, at.step, output_);
      add_drive<true>(port.drive, row, first + lane, excitatory, inhibitory);
      hn::Store(excitatory, d, positive + lane);
      hn::Store(inhibitory, d, positive + column_lanes + lane);
    }
  }

  void keep_results(double step) const {
    const std::size_t size = size_;
    Mask eventful = hn::FirstN(d, 0);
    for (std::size_t i = 0; i < equations_.variables; ++i) {
      const double* from = columns_[program_.outputs[i]];
      double* to = columns_[i];
#pragma GCC unroll 4
      for (std::size_t lane = 0; lane < size; lane += lanes) {
        const V value = hn::Load(d, from + lane);
        eventful = hn::Or(eventful, hn::IsNaN(value));
        hn::Store(value, d, to + lane);
      }
    }
    const double* spikes = columns_[program_.outputs.back()];
    for (std::size_t lane = 0; lane < size; lane += lanes)
      eventful = hn::Or(eventful, hn::Gt(hn::Load(d, spikes + lane), hn::Zero(d)));
    if (HWY_UNLIKELY(!hn::AllFalse(d, eventful))) report_events(step, spikes);
  }

  HWY_NOINLINE void report_events(double step, const double* spikes) const {
    for (std::size_t lane = 0; lane < size_; lane += lanes) {
      const std::size_t used = std::min(lanes, size_ - lane);
      Mask failed = hn::FirstN(d, 0);
      for (std::size_t i = 0; i < equations_.variables; ++i)
        failed = hn::Or(failed, hn::IsNaN(hn::Load(d, columns_[i] + lane)));
      note_overflow(bits_of(d, failed, used), first_ + lane, step, output_);
      for (auto bits = bits_of(d, hn::Gt(hn::Load(d, spikes + lane), hn::Zero(d)), used); bits != 0;
           bits &= bits - 1) {
        const std::size_t at = lane + std::countr_zero(bits);
        output_.fired.insert(output_.fired.end(), static_cast<std::size_t>(spikes[at]),
                             {static_cast<Step>(step), output_.neurons[first_ + at]});
      }
    }
  }

  Subgroup& subgroup_;
  const SubgroupInput& input_;
  const SubgroupOutput& output_;
  const NeuronEquations& equations_;
  const equations::Program& program_;
  equations::Columns columns_;
  std::size_t first_ = 0;  ///< The column's neurons.
  std::size_t size_ = 0;
};

}  // namespace

void advance_defined(Subgroup& subgroup, const SubgroupInput& input, const SubgroupOutput& output) {
  if (static_cast<Step>(input.rows[0].step) % decay_stop_steps == 0) stop_decays(subgroup);
  DefinedUpdate update(subgroup, input, output);
  for (std::size_t first = 0; first < subgroup.size; first += column_lanes) update.advance(first);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(advance_defined);

void advance_defined_neurons(Subgroup& subgroup, const SubgroupInput& input, const SubgroupOutput& output) {
  HWY_DYNAMIC_DISPATCH(advance_defined)(subgroup, input, output);
}

}  // namespace spikemux::sim
#endif
