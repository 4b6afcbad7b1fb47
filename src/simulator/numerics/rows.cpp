#include "simulator/numerics/rows.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/numerics/rows.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// Stores value(d, i) at each position i.
template <class Value>
HWY_INLINE void fill_row(std::span<double> row, Value value) {
  const hn::CappedTag<double, 8> wide;
  const hn::CappedTag<double, 1> one;
  std::size_t i = 0;
  for (; i + hn::Lanes(wide) <= row.size(); i += hn::Lanes(wide)) hn::StoreU(value(wide, i), wide, &row[i]);
  for (; i < row.size(); ++i) hn::StoreU(value(one, i), one, &row[i]);
}

template <class D>
HWY_INLINE hn::Vec<D> scaled(D d, double factor, const double* values) {
  return hn::Mul(hn::Set(d, factor), hn::LoadU(d, values));
}

void scale(double factor, const double* row, std::span<double> products) {
  fill_row(products, [=](auto d, std::size_t i) HWY_ATTR { return scaled(d, factor, row + i); });
}

void multiply(const double* row, std::span<double> products) {
  fill_row(products, [=](auto d, std::size_t i)
                         HWY_ATTR { return hn::Mul(hn::LoadU(d, &products[i]), hn::LoadU(d, row + i)); });
}

void add(double factor, const double* row, std::span<double> sums) {
  fill_row(sums, [=](auto d, std::size_t i)
                     HWY_ATTR { return hn::Add(hn::LoadU(d, &sums[i]), scaled(d, factor, row + i)); });
}

void combine(const std::array<double, 3>& factors, const std::array<const double*, 3>& rows,
             std::span<double> sums) {
  fill_row(sums, [=](auto d, std::size_t i) HWY_ATTR {
    return hn::Add(hn::Add(scaled(d, factors[0], rows[0] + i), scaled(d, factors[1], rows[1] + i)),
                   scaled(d, factors[2], rows[2] + i));
  });
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(scale);
HWY_EXPORT(multiply);
HWY_EXPORT(add);
HWY_EXPORT(combine);

}  // namespace

void scale_row(double factor, const double* row, std::span<double> products) {
  HWY_DYNAMIC_DISPATCH(scale)(factor, row, products);
}

void multiply_by_row(const double* row, std::span<double> products) {
  HWY_DYNAMIC_DISPATCH(multiply)(row, products);
}

void add_row(double factor, const double* row, std::span<double> sums) {
  HWY_DYNAMIC_DISPATCH(add)(factor, row, sums);
}

void combine_rows(const std::array<double, 3>& factors, const std::array<const double*, 3>& rows,
                  std::span<double> sums) {
  HWY_DYNAMIC_DISPATCH(combine)(factors, rows, sums);
}

}  // namespace spikemux::sim
#endif
