// What the kernels of built-in and of defined neurons share: taking a step's input, and ending decays.
#if defined(SPIKEMUX_DYNAMICS_SUBGROUP_INPUT_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_DYNAMICS_SUBGROUP_INPUT_INL
#undef SPIKEMUX_DYNAMICS_SUBGROUP_INPUT_INL
#else
#define SPIKEMUX_DYNAMICS_SUBGROUP_INPUT_INL
#endif

#include <hwy/cache_control.h>

#include "simulator/dynamics/groups/subgroup.hpp"
#include "simulator/dynamics/vectors/lanes-inl.hpp"
#include "simulator/neurons/equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {  // NOLINT(cert-dcl59-cpp,google-build-namespaces): other files have their own D and d

using D = hn::CappedTag<double, max_doubles>;
using V = hn::Vec<D>;
using Mask = hn::Mask<D>;
inline constexpr D d;
inline constexpr std::size_t lanes = hn::MaxLanes(d);
/// How far ahead each row of input is fetched.
inline constexpr std::size_t prefetch_bytes = 256;

HWY_INLINE V load_cells(const double* cells) { return hn::LoadU(d, cells); }
/// Into the low bits of each lane.
HWY_INLINE V load_cells(const std::uint32_t* cells) {
  return hn::BitCast(
      d, hn::PromoteTo(hn::RebindToUnsigned<D>(), hn::LoadU(hn::Rebind<std::uint32_t, D>(), cells)));
}

/// Reads and zeroes the first `used` cells of a vector. The others belong to the next subgroup.
template <class T>
HWY_INLINE V take_cells(T* cells, std::size_t used, bool prefetches) {
  const hn::Rebind<T, D> cell_d;
  if (prefetches) hwy::Prefetch(cells + prefetch_bytes / sizeof(T));
  const V values = load_cells(cells);
  if (used == lanes) {
    hn::StoreU(hn::Zero(cell_d), cell_d, cells);
    return values;
  }
  hn::BlendedStore(hn::Zero(cell_d), hn::FirstN(cell_d, used), cell_d, cells);
  return hn::IfThenElseZero(hn::FirstN(d, used), values);
}

/// What a kernel is compiled for. The first two are the usual cases: a drive with nothing but counts, and one
/// kind of cells from the network.
enum class Input { counts_and_doubles, counts_and_units, any };

template <Input kind>
HWY_INLINE bool has_units(const InputRows& rows) {
  return kind == Input::any ? rows.excitatory_units != nullptr : kind == Input::counts_and_units;
}

template <Input kind>
HWY_INLINE void take_input(const InputRows& rows, std::ptrdiff_t cell, std::size_t used, bool prefetches,
                           V& excitatory, V& inhibitory) {
  if (!has_units<kind>(rows)) {
    excitatory = take_cells(rows.excitatory + cell, used, prefetches);
    inhibitory = take_cells(rows.inhibitory + cell, used, prefetches);
    return;
  }
  // The last digit of this number is one unit, so a count in its low bits adds that many.
  const V base = hn::Set(d, rows.unit * 0x1p52);
  excitatory = hn::Or(base, take_cells(rows.excitatory_units + cell, used, prefetches)) - base;
  inhibitory = base - hn::Or(base, take_cells(rows.inhibitory_units + cell, used, prefetches));
}

/// Adds the stimuli's spikes of the drive's row `row`. Unless `any_drive`, it has nothing but counts.
template <bool any_drive>
HWY_INLINE void add_drive(const Drive::Rows& drive, std::size_t row, std::size_t first, V& excitatory,
                          V& inhibitory) {
  if (!any_drive || drive.counts != nullptr) {
    const hn::Rebind<std::uint8_t, D> bytes;
    const hn::Rebind<std::int32_t, D> ints;
    const auto counts = hn::PromoteTo(ints, hn::LoadU(bytes, drive.counts + row * drive.stride + first));
    excitatory = excitatory + hn::PromoteTo(d, counts) * hn::Load(d, drive.weights.at(first));
  }
  if (any_drive && drive.excitatory != nullptr)
    excitatory = excitatory + hn::Load(d, drive.excitatory + row * drive.stride + first);
  if (any_drive && drive.inhibitory != nullptr)
    inhibitory = inhibitory + hn::Load(d, drive.inhibitory + row * drive.stride + first);
}

HWY_INLINE Mask are_exact(V excitatory, V inhibitory, V limit) {
  return hn::And(hn::Lt(excitatory, limit), hn::Lt(hn::Neg(inhibitory), limit));
}

/// Bit i stands for the subgroup's neuron first + i.
HWY_NOINLINE inline void note_overflow(std::uint32_t bits, std::size_t first, double step,
                                       const SubgroupOutput& output) {
  while (bits != 0 && std::ranges::binary_search(output.frozen, first + std::countr_zero(bits)))
    bits &= bits - 1;
  if (bits == 0) return;
  const Spike where = {static_cast<Step>(step), output.neurons[first + std::countr_zero(bits)]};
  if (output.overflow.step == 0 || where < output.overflow) output.overflow = where;
}

HWY_NOINLINE inline void stop_decays(Subgroup& subgroup) {
  for (std::size_t first = 0; first < subgroup.size; first += lanes) {
    for (std::size_t index = variable::potential; index < subgroup.variables; ++index) {
      hn::Store(stop_decay(d, index, hn::Load(d, &subgroup.at(first, index))), d, &subgroup.at(first, index));
    }
  }
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
