#include "launch/conversion/earlier_edges.hpp"

#include "launch/conversion/edges/edge_columns.hpp"
#include "launch/conversion/edges/edge_row_names.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::conversion {
namespace {

/// Another release's reading may put any number there.
std::uint32_t id_in(const EdgeTable::Row& row, EdgeTable::Column column, const EdgeTable& table) {
  const double id = row[column];
  if (!(id >= 1 && id <= UINT32_MAX) || id != std::floor(id)) table.refuse("an id is out of range");
  return static_cast<std::uint32_t>(id);
}

}  // namespace

sim::EdgeRowReader edge_reader_of(Release release) {
  return [release](const std::filesystem::path& file, std::optional<sim::ByteRange> part,
                   const sim::TakeRow& take) {
    EdgeTable table(file, release, part);
    for (EdgeTable::Row row; table.next(row);) {
      const double weight = row[EdgeTable::weight];
      take({id_in(row, EdgeTable::source, table), id_in(row, EdgeTable::target, table),
            release == Release::v0_2 ? static_cast<float>(weight) : weight, row[EdgeTable::delay]});
    }
  };
}

bool is_read_alike_by_0_5_1(const sim::Model& model, const sim::Projection& projection, Release release) try {
  EdgeTable then(projection.file.path, release, projection.file.part);
  EdgeTable later(projection.file.path, Release::v0_5_1, projection.file.part);
  RowNameCheck row_names(later, static_cast<double>(model.neurons()));
  ColumnCheck columns(model, model.synapse_types[projection.type], later);
  EdgeTable::Row row, other;
  while (then.next(row)) {
    if (!later.next(other) || row != other) return false;
    columns.check_row(id_in(row, EdgeTable::target, then) - 1);
    row_names.note_row(row);
  }
  if (later.next(other)) return false;
  row_names.finish();
  return true;
} catch (const InputError&) {
  return false;
}

}  // namespace spikemux::conversion
