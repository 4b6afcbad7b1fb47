#include "simulator/space/offsets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/space/offsets.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<double, max_lanes> d;
using V = hn::Vec<decltype(d)>;
using Truth = hn::Mask<decltype(d)>;

struct Vector {
  V x, y, z;
};

HWY_INLINE V times(V value, double factor) { return hn::Mul(value, hn::Set(d, factor)); }
HWY_INLINE V square(V value) { return hn::Mul(value, value); }
HWY_INLINE V sum(V x, V y, V z) { return hn::Add(hn::Add(x, y), z); }
HWY_INLINE Truth at_most(V value, double limit) { return hn::Le(value, hn::Set(d, limit)); }

HWY_INLINE Vector from(const Point& origin, const Vector& v) {
  return {hn::Sub(v.x, hn::Set(d, origin[0])), hn::Sub(v.y, hn::Set(d, origin[1])),
          hn::Sub(v.z, hn::Set(d, origin[2]))};
}

/// Along the mask's own axes.
HWY_INLINE Vector turned_back(const Mask& mask, const Vector& v) {
  const V along = hn::Add(times(v.x, mask.azimuth.cos), times(v.y, mask.azimuth.sin));
  return {hn::Sub(times(along, mask.polar.cos), times(v.z, mask.polar.sin)),
          hn::Sub(times(v.y, mask.azimuth.cos), times(v.x, mask.azimuth.sin)),
          hn::Add(times(along, mask.polar.sin), times(v.z, mask.polar.cos))};
}

HWY_INLINE Truth within(ValueRange range, V value) {
  return hn::And(hn::Le(hn::Set(d, range.low), value), at_most(value, range.high));
}

HWY_INLINE Truth in_box(const Box& box, const Vector& v) {
  return hn::And(hn::And(within(box[0], v.x), within(box[1], v.y)), within(box[2], v.z));
}

/// The two tests beside the length's decide a few cases of rounding.
HWY_INLINE Truth in_ball(double radius, const Vector& v) {
  const V x = hn::Abs(v.x), y = hn::Abs(v.y), z = hn::Abs(v.z);
  const V length = hn::Sqrt(sum(square(x), square(y), square(z)));
  return hn::And(at_most(hn::Max(hn::Max(x, y), z), radius), at_most(hn::Min(sum(x, y, z), length), radius));
}

void test_mask(const Mask& shared_mask, std::size_t size, Offsets& offsets) {
  const Mask mask = shared_mask;
  Point middle = {}, scale = {};
  Box centred = {};
  for (std::size_t axis = 0; axis < std::min(mask.axes, most_axes); ++axis) {
    const ValueRange side = mask.sides[axis];
    middle[axis] = (side.high + side.low) / 2;
    const double half = (side.high - side.low) / 2 + Mask::turning_slack;
    centred[axis] = {-half, half};
    if (mask.shape == Mask::Shape::ellipsoid) scale[axis] = 4 / (mask.diameters[axis] * mask.diameters[axis]);
  }
  const double sign = mask.is_mirrored ? -1 : 1;
  for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
    const Vector v =
        from(mask.anchor, {times(hn::Load(d, &offsets[0][i]), sign), times(hn::Load(d, &offsets[1][i]), sign),
                           mask.axes == most_axes ? times(hn::Load(d, &offsets[2][i]), sign) : hn::Zero(d)});
    Truth inside;
    if (mask.shape == Mask::Shape::box) {
      inside = mask.is_turned() ? in_box(centred, turned_back(mask, from(middle, v))) : in_box(mask.sides, v);
    } else if (mask.shape == Mask::Shape::ellipsoid) {
      const Vector own = turned_back(mask, from(mask.center, v));
      inside = at_most(
          sum(times(square(own.x), scale[0]), times(square(own.y), scale[1]), times(square(own.z), scale[2])),
          1);
    } else {
      const Vector own = from(mask.center, v);
      inside = in_ball(mask.radius, own);
      if (mask.shape == Mask::Shape::ring) inside = hn::AndNot(in_ball(mask.inner_radius, own), inside);
    }
    hn::Store(hn::IfThenElseZero(inside, hn::Set(d, 1)), d, &offsets[0][i]);
  }
}

void fold(double period, std::size_t size, Column<double>& offsets) {
  const double inverse = 1 / period;
  for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
    const V offset = hn::Load(d, &offsets[i]);
    const V periods = times(hn::Abs(offset), inverse), whole = hn::Floor(periods);
    // A half goes away from 0, and not to the even number as in Round().
    const V up = hn::IfThenElseZero(hn::Le(hn::Set(d, 0.5), hn::Sub(periods, whole)), hn::Set(d, 1));
    hn::Store(hn::Sub(offset, hn::CopySignToAbs(times(hn::Add(whole, up), period), offset)), d, &offsets[i]);
  }
}

void measure(std::size_t axes, std::size_t size, const Offsets& offsets, Column<double>& lengths) {
  for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
    V squares = hn::Zero(d);
    for (std::size_t axis = 0; axis < axes; ++axis)
      squares = hn::Add(squares, square(hn::Load(d, &offsets[axis][i])));
    hn::Store(hn::Sqrt(squares), d, &lengths[i]);
  }
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(test_mask);
HWY_EXPORT(fold);
HWY_EXPORT(measure);

void test_mask(const Mask& mask, std::size_t size, Offsets& offsets) {
  HWY_DYNAMIC_DISPATCH(test_mask)(mask, size, offsets);
}

void fold(double period, std::size_t size, Column<double>& offsets) {
  HWY_DYNAMIC_DISPATCH(fold)(period, size, offsets);
}

void measure(std::size_t axes, std::size_t size, const Offsets& offsets, Column<double>& lengths) {
  HWY_DYNAMIC_DISPATCH(measure)(axes, size, offsets, lengths);
}

}  // namespace spikemux::sim
#endif
