// The synapses of one row type, in the exchange's slot order.
#pragma once

#include <array>

#include "simulator/dynamics/synapses.hpp"
#include "spikemux/exchange.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

inline bool learns(const SynapseTypeSpec& type) { return std::holds_alternative<StdpSynapse>(type.model); }
inline bool has_trace(const SynapseTypeSpec& type) {
  return !std::holds_alternative<StaticSynapse>(type.model);
}

/// A synapse is a packed record: a float32 weight, then 2 to 4 address bytes (see InputGeometry). A weight
/// that learns is a double in an array of its own instead. A static weight is stored as its effective value.
class SynapseStore {
 public:
  /// `lists_types` is for an audit of rows that mix the model's types.
  SynapseStore(const SynapseTypeSpec& type, Slot slots, std::uint32_t rows, unsigned address_bytes,
               bool lists_types, bool has_doubles = false)
      : type_(type),
        address_at_(learns(type) ? 0 : sizeof(float)),
        record_bytes_(address_at_ + address_bytes),
        records_(slots * record_bytes_ + slack_bytes),
        learned_(learns(type) ? slots : 0),
        doubles_(has_doubles ? slots : 0),
        traces_(has_trace(type) ? rows : 0),
        model_types_(lists_types ? slots : 0) {}

  /// Of each array.
  static std::array<double, 4> predict_bytes(const SynapseTypeSpec& type, double slots, double rows,
                                             unsigned address_bytes, bool has_doubles) {
    return {has_doubles ? slots * sizeof(double) : 0,
            slots * static_cast<double>(address_bytes + (learns(type) ? 0 : sizeof(float))),
            learns(type) ? slots * sizeof(double) : 0, has_trace(type) ? rows * sizeof(SourceTrace) : 0};
  }

  const SynapseTypeSpec& type() const { return type_; }
  std::size_t bytes() const {
    return records_.bytes() + learned_.bytes() + doubles_.bytes() + traces_.bytes() + model_types_.bytes();
  }

  std::size_t record_bytes() const { return record_bytes_; }
  const std::byte* record(Slot slot) const { return records_.data() + slot * record_bytes_; }

  double* learned(Slot slot) { return learned_.data() + slot; }
  const double* learned(Slot slot) const { return learned_.data() + slot; }
  /// By slot: the given weight if it stays a double, else 0. Empty unless InputGrid::has_doubles().
  std::span<const double> doubles() const { return doubles_; }
  std::span<SourceTrace> traces() { return traces_; }
  /// By slot. Empty unless they are listed.
  std::span<const std::uint16_t> model_types() const { return model_types_; }

  /// Writes only these slots' bytes, so workers may fill neighbouring ones at the same time.
  void put(std::span<const Slot> slots, std::span<const std::uint32_t> addresses,
           std::span<const float> weights, SynapseType model_type);
  /// After put(), with ConnectionBatch::doubles.
  void put_doubles(std::span<const Slot> slots, std::span<const double> doubles);

 private:
  /// Vector loads may reach this far past a row.
  static constexpr std::size_t slack_bytes = 256;

  const SynapseTypeSpec& type_;
  std::size_t address_at_;
  std::size_t record_bytes_;
  LargeArray<std::byte> records_;
  LargeArray<double> learned_;
  LargeArray<double> doubles_;
  LargeArray<SourceTrace> traces_;  // by row
  LargeArray<std::uint16_t> model_types_;
};

}  // namespace spikemux::sim
