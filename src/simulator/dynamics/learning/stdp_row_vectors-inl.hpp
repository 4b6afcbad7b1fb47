// Reads and writes sixteen records of one row at a time, with AVX-512's permutations of bytes.
//
// A row then takes whole vectors of StdpWork's columns. Its last vector ends with its last record, so that no
// load reaches a line that was not asked for, and has its unused lanes in front.
#if defined(SPIKEMUX_DYNAMICS_STDP_ROW_VECTORS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_STDP_ROW_VECTORS_INL
#undef SPIKEMUX_DYNAMICS_STDP_ROW_VECTORS_INL
#else
#define SPIKEMUX_DYNAMICS_STDP_ROW_VECTORS_INL
#endif

#include "simulator/dynamics/learning/stdp_vectors-inl.hpp"

#if HWY_TARGET <= HWY_AVX3
HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {

/// Sixteen records lie in three vectors, of which the last may overlap the second.
struct alignas(line_bytes) RecordOrders {
  using Order = std::array<std::uint8_t, line_bytes>;
  using Masks = std::array<std::uint64_t, 4>;

  explicit constexpr RecordOrders(std::size_t address_bytes)
      : third(int_lanes * (address_bytes + sizeof(double)) - line_bytes) {
    const std::size_t record_bytes = address_bytes + sizeof(double);
    for (std::size_t byte = 0; byte < int_lanes * record_bytes; ++byte) {
      const std::size_t lane = byte / record_bytes, in_record = byte % record_bytes,
                        vector = byte / line_bytes;
      const std::size_t at = vector == 2 ? byte - third : byte % line_bytes;
      const bool is_weight = in_record >= address_bytes;
      if (is_weight) {
        const std::size_t in_column = lane * sizeof(double) + in_record - address_bytes, half = lane / lanes;
        weights[half][in_column % line_bytes] = (vector - half) * line_bytes + at;
        records[vector][at] = in_column;
      } else {
        addresses[lane * sizeof(std::int32_t) + in_record] = vector % 2 * line_bytes + at;
        addresses_in_third |= std::uint64_t{vector / 2} << (lane * sizeof(std::int32_t) + in_record);
      }
      for (std::size_t unused = 0; unused <= lane; ++unused) {
        read[unused][vector] |= std::uint64_t{1} << at;
        written[unused][vector] |= std::uint64_t{is_weight ? 1U : 0U} << at;
      }
    }
  }

  std::array<Order, 2> weights{};
  Order addresses{};
  std::array<Order, 3> records{};
  // By the number of unused lanes, and then by vector.
  std::array<Masks, int_lanes> read{};
  std::array<Masks, int_lanes> written{};
  std::uint64_t addresses_in_third = 0;
  std::size_t third;  ///< Its offset.
};

inline constexpr std::array record_orders = {RecordOrders(2), RecordOrders(3), RecordOrders(4)};

// Highway's target does not promise these instructions, so the compiler would refuse their intrinsics.
inline bool permutes_bytes() { return __builtin_cpu_supports("avx512vbmi"); }

HWY_INLINE __m512i permuted(__m512i order, __m512i front, __m512i back) {
  asm("vpermi2b %2, %1, %0" : "+v"(order) : "v"(front), "v"(back));
  return order;
}

class RowVectorReader {
 public:
  HWY_INLINE explicit RowVectorReader(const LearningSynapses& synapses)
      : orders_(record_orders[synapses.address_bytes - 2]),
        front_(_mm512_load_si512(orders_.weights[0].data())),
        back_(_mm512_load_si512(orders_.weights[1].data())),
        addresses_(_mm512_load_si512(orders_.addresses.data())),
        in_third_(orders_.addresses_in_third),
        third_(orders_.third) {}

  /// Returns the addresses, with any bits above them.
  HWY_INLINE Numbers read(const std::byte* records, std::size_t unused, double* weights) const {
    const RecordOrders::Masks& masks = orders_.read[unused];
    const __m512i first = _mm512_maskz_loadu_epi8(masks[0], records);
    const __m512i second = _mm512_maskz_loadu_epi8(masks[1], records + line_bytes);
    const __m512i third = _mm512_maskz_loadu_epi8(masks[2], records + third_);
    _mm512_store_si512(weights, permuted(front_, first, second));
    _mm512_store_si512(weights + lanes, permuted(back_, second, third));
    __m512i address = permuted(addresses_, first, second);
    asm("vpermb %2, %1, %0%{%3%}" : "+v"(address) : "v"(addresses_), "v"(third), "Yk"(in_third_));
    return {address};
  }

 private:
  const RecordOrders& orders_;
  __m512i front_, back_, addresses_;
  __mmask64 in_third_;
  std::size_t third_;
};

HWY_INLINE hn::Mask<Ints> used_lanes(std::size_t unused) { return {static_cast<__mmask16>(~0U << unused)}; }

/// Puts new weights into the records and the deliveries.
class RowVectorWriter {
 public:
  HWY_INLINE explicit RowVectorWriter(const StdpWork& work)
      : orders_(record_orders[work.batch->synapses.address_bytes - 2]),
        third_(orders_.third),
        list_(work.row_vectors),
        base_(work.batch->base),
        delivered_(work.deliveries.weights) {}

  HWY_INLINE void write(std::size_t nth, V front, V back) const {
    const std::size_t unused = list_.unused_lanes[nth];
    std::byte* records = base_ + list_.offsets[nth];
    for (std::size_t vector = 0; vector < 3; ++vector) {
      _mm512_mask_storeu_epi8(records + (vector == 2 ? third_ : vector * line_bytes),
                              orders_.written[unused][vector],
                              permuted(_mm512_load_si512(orders_.records[vector].data()),
                                       _mm512_castpd_si512(front.raw), _mm512_castpd_si512(back.raw)));
    }
    const hn::RebindToFloat<Ints> floats;
    const hn::Half<decltype(floats)> half;
    hn::BlendedStore(hn::Combine(floats, hn::DemoteTo(half, back), hn::DemoteTo(half, front)),
                     hn::RebindMask(floats, used_lanes(unused)), floats, delivered_ + list_.synapses[nth]);
  }

 private:
  const RecordOrders& orders_;
  std::size_t third_;
  const RowVectors& list_;
  std::byte* base_;
  float* delivered_;
};

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp
HWY_AFTER_NAMESPACE();
#endif

#endif
