// The synapses of one row type, in the exchange's slot order.
#pragma once

#include <array>

#include "simulator/dynamics/learning/learned_weight.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/engine/layout/record_format.hpp"
#include "simulator/engine/rows/individual_store.hpp"
#include "spikemux/exchange.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

/// A synapse is a packed record; see RecordFormat. A weight that learns is a double that follows it, so that
/// a short row is one cache miss. So is any Learned::own.
class SynapseStore {
 public:
  /// `lists_types` is for an audit of rows that mix the model's types.
  SynapseStore(const SynapseTypeSpec& type, RecordFormat format, Slot slots, std::uint32_t rows,
               bool lists_types, bool has_doubles)
      : type_(type),
        format_(std::move(format)),
        record_bytes_(record_bytes(type, format_)),
        records_(slots * record_bytes_ + slack_bytes),
        doubles_(has_doubles ? slots : 0),
        traces_(has_trace(type) ? rows : 0),
        model_types_(lists_types ? slots : 0) {}

  /// Of each array.
  static std::array<double, 3> predict_bytes(const SynapseTypeSpec& type, const RecordFormat& format,
                                             double slots, double rows, bool has_doubles) {
    return {has_doubles ? slots * sizeof(double) : 0, slots * record_bytes(type, format),
            has_trace(type) ? rows * sizeof(SourceTrace) : 0};
  }

  const SynapseTypeSpec& type() const { return type_; }
  std::size_t bytes() const {
    return records_.bytes() + doubles_.bytes() + traces_.bytes() + model_types_.bytes();
  }

  const RecordFormat& format() const { return format_; }
  std::size_t record_bytes() const { return record_bytes_; }
  unsigned learned_doubles() const { return (record_bytes_ - format_.bytes) / sizeof(WeightInRecord); }
  std::byte* record(Slot slot) { return records_.data() + slot * record_bytes_; }
  const std::byte* record(Slot slot) const { return records_.data() + slot * record_bytes_; }

  /// Whether neighbours in a row mostly go to one queue.
  bool has_stretches() const { return has_stretches_; }
  void set_has_stretches() { has_stretches_ = true; }

  /// From that slot on.
  LearnedWeights learned(Slot slot) { return {record(slot) + format_.bytes, record_bytes_}; }
  /// By slot: as in ConnectionBatch::doubles. Empty unless InputGrid::has_doubles().
  std::span<const double> doubles() const { return doubles_; }
  std::span<double> doubles() { return doubles_; }
  std::span<SourceTrace> traces() { return traces_; }
  IndividualStore& individual() { return individual_; }
  /// By slot. Empty unless they are listed.
  std::span<std::uint16_t> model_types() { return model_types_; }

  /// Has one of so many equal parts of its pages mapped. If workers that write at random meet at a fresh huge
  /// page, each clears one of its own.
  void touch(Worker part, Worker parts);
  /// Gives the system back the pages that hold only these slots, which nobody may use again.
  void release(Slot first, Slot end);
  /// Writes only these slots' bytes, so workers may fill neighbouring ones at the same time.
  void put(std::span<const Slot> slots, std::span<const std::uint32_t> addresses,
           std::span<const float> weights, SynapseType model_type, std::vector<std::uint32_t>& scratch,
           bool are_cached);
  /// After put(), with ConnectionBatch::doubles.
  void put_doubles(std::span<const Slot> slots, std::span<const double> doubles);

 private:
  /// Vector loads may reach this far past a row.
  static constexpr std::size_t slack_bytes = 256;

  static std::size_t record_bytes(const SynapseTypeSpec& type, const RecordFormat& format) {
    return format.bytes + sim::learned_doubles(type) * sizeof(WeightInRecord);
  }

  const SynapseTypeSpec& type_;
  RecordFormat format_;
  std::size_t record_bytes_;
  bool has_stretches_ = false;
  LargeArray<std::byte> records_;
  LargeArray<double> doubles_;
  LargeArray<SourceTrace> traces_;  // by row, or with blocks by BlockRows::sources()
  LargeArray<std::uint16_t> model_types_;
  IndividualStore individual_;
};

}  // namespace spikemux::sim
