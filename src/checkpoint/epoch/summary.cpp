#include "checkpoint/epoch/summary.hpp"

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// Empty if the folder has none that is intact.
Bytes read_summary(const Context& context, const Path& folder, Step step) {
  for (const SummaryId& id : parse_all<SummaryId>(context.disk.list(folder))) {
    if (id.step != step) continue;
    try {
      const SealedFile file(context.disk, folder / id.name(), FileKind::summary);
      Description description = file.read_description();
      ByteReader input(description.fixed);
      description.run.digest = input.get<Digest>();
      if (!is_same_run(description.run, context.run())) continue;
      if (input.get<Step>() != context.called_for && step != context.called_for) continue;
      file.sync();
      return {input.rest().begin(), input.rest().end()};
    } catch (const FormatError&) {  // the run can compute it again
    }
  }
  return {};
}

/// One that cannot be read belongs with the other files of its folder.
bool may_be_of(Digest model, Disk& disk, const Path& run_folder, const SummaryId& id) try {
  const SealedFile file(disk, record_in(run_folder) / id.name(), FileKind::summary);
  return ByteReader(file.read_description().fixed).get<Digest>() == model;
} catch (const FormatError&) {
  return model_of_files(disk, run_folder).value_or(model) == model;
}

}  // namespace

void put_summary(const Context& context, Step step, const Counts& counts) {
  const Path folder = record_in(context.folder);
  Bytes description;
  ByteWriter output(description);
  output.put(context.model);
  output.put(context.called_for);
  output.raw(counts.to_bytes());
  for (const Series series : context.kept_series()) {
    NewFile file(context.disk, folder / SummaryId{step, context.epoch, series == Series::copy}.name());
    seal(file.file(), FileKind::summary, body_offset, encode_description(description, context.run()));
    file.publish();
  }
  for (const SummaryId& id : parse_all<SummaryId>(context.disk.list(folder))) {
    if (id.epoch < context.epoch) discard(context.disk, folder / id.name());
  }
}

std::optional<Summary> find_summary(const Context& context, const SearchPath& folders, Step step) {
  Bytes own;
  for (const SearchedFolder& folder : folders) {
    if (own.empty() && !folder.of_origin) own = read_summary(context, record_in(folder.path(context)), step);
  }
  const Bytes found = any_of_all(context.communicator, std::move(own));
  return found.empty() ? std::nullopt : std::optional(Summary{step, Counts::from_bytes(found)});
}

Step unsaved_end_in(Disk& disk, const Origin& origin) {
  for (const SummaryId& id : parse_all<SummaryId>(disk.list(record_in(origin.folder)))) {
    if (id.step > origin.step && may_be_of(origin.model, disk, origin.folder, id)) return id.step;
  }
  return 0;
}

}  // namespace spikemux::checkpoint
