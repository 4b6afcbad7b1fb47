#include "exchange/tables/delivery/batcher.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::tables {
namespace {

constexpr std::size_t longest_batch = 1024;
constexpr std::size_t fewest_rows = 2048;
constexpr std::size_t most_rows = 16384;
constexpr std::size_t rows_per_type = 64;

std::size_t enough_rows(SynapseType types) {
  return std::clamp(types * rows_per_type, fewest_rows, most_rows);
}

}  // namespace

Batcher::Batcher(SynapseType types) : enough_rows_(enough_rows(types)), ends_(types, RaggedEnd::own_pages) {}

void Batcher::restart() {
  for (const SynapseType type : types_) ends_[type] = 0;
  types_.clear();
  size_ = next_type_ = next_row_ = 0;
}

void Batcher::grow(std::size_t rows) {
  const std::size_t size = rows + rows / 8;
  const auto resize_exactly = [&](auto& vector) {
    vector.reserve(size);
    vector.resize(size);
  };
  resize_exactly(rows_);
  resize_exactly(row_types_);
  if (ends_.size() > 1) resize_exactly(sorted_);
}

void Batcher::sort_by_type() {
  if (size_ == 0) return;
  const std::span row_types(row_types_.data(), size_);
  std::uint16_t differences = 0;
  for (const std::uint16_t type : row_types) differences |= type ^ row_types[0];
  if (differences == 0) {
    types_.push_back(row_types[0]);
    ends_[row_types[0]] = static_cast<std::uint32_t>(size_);
    return;
  }

  // Without a branch, which many types would make hard to predict.
  types_.resize(std::min(size_, ends_.size()) + 1);
  std::size_t found = 0;
  for (const std::uint16_t type : row_types) {
    types_[found] = type;
    found += ends_[type]++ == 0 ? 1 : 0;
  }
  types_.resize(found);
  std::uint32_t start = 0;
  for (const SynapseType type : types_) start += std::exchange(ends_[type], start);
  for (std::size_t i = 0; i < row_types.size(); ++i) sorted_[ends_[row_types[i]]++] = rows_[i];
  rows_.swap(sorted_);
}

RowBatch Batcher::next() {
  if (next_type_ == types_.size()) return {};
  const SynapseType type = types_[next_type_];
  const std::span rows(&rows_[next_row_], std::min(ends_[type] - next_row_, longest_batch));
  next_row_ += rows.size();
  if (next_row_ == ends_[type]) ++next_type_;
  return {type, rows};
}

std::size_t Batcher::bytes() const {
  return (rows_.capacity() + sorted_.capacity()) * sizeof(RowSpike) +
         (row_types_.capacity() + types_.capacity()) * sizeof(std::uint16_t) + ends_.bytes();
}

double Batcher::bytes_for(SynapseType types, double rows) {
  const double row_bytes = sizeof(RowSpike) * (types > 1 ? 2 : 1) + sizeof(std::uint16_t);
  return row_bytes * 1.5 * std::min(rows, static_cast<double>(enough_rows(types)));
}

}  // namespace spikemux::tables
