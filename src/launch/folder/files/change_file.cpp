#include "launch/folder/files/change_file.hpp"

#include <fmt/format.h>

#include "base/descriptor.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/system/files.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

void require_written(std::ofstream& stream, const Path& file) {
  if (!stream.flush()) throw DiskError(fmt::format("cannot write {}: {}", file.string(), errno_text()));
}

}  // namespace

Step require_change_log(const Path& folder, const Manifest& manifest) {
  const StoredSteps stored = stored_steps(*make_system_disk(), folder);
  const Step reached = std::max(stored.saved, stored.recorded);
  require_changes_until(reached, folder, manifest);
  return reached;
}

void require_changes_until(Step step, const Path& folder, const Manifest& manifest) {
  const Path log = sim::best_log_in(model_folder(folder));
  const sim::LogPlace end = sim::end_of_log(log);
  if (step == 0 || (end.model == manifest.model && (end.goal.passed >= step || manifest.reference))) return;
  throw InputError(
      fmt::format("{} and its spare are missing, damaged or old, so the changes before step {} are not "
                  "known; put one back, or run the script again",
                  log.string(), step));
}

std::optional<Digest> digest_of_changes_in(const Path& folder, Step step) {
  return sim::digest_of_changes(sim::best_log_in(model_folder(folder)), step);
}

void lengthen(Manifest& manifest, Step last_step, double step_ms) {
  if (std::llround(settings_from(manifest.options).duration_ms.value_or(0) / step_ms) >= last_step) return;
  manifest.options = changed(manifest.options, normalised({{"duration", number_text(last_step * step_ms)}}));
}

void store_duration(const Path& folder, const Manifest& manifest) {
  const std::optional<Manifest> stored = readable_manifest(folder);
  if (stored && settings_from(stored->options).duration_ms >= settings_from(manifest.options).duration_ms)
    return;
  write_manifest(folder, manifest);
  write_spare_manifest(folder, manifest);
}

void extend_to_end_of_log(const Path& folder, Manifest& manifest) {
  const Path copy = model_folder(folder);
  lengthen(manifest, sim::end_of_log(sim::best_log_in(copy)).last_step,
           sim::load_populations(copy / model_name).step_ms);
}

ChangeFile::ChangeFile(const Path& folder, const Manifest& manifest)
    : path_(model_folder(folder) / sim::change_log_name), spare_(sim::spare_log_in(model_folder(folder))) {
  require_change_log(folder, manifest);
  try {
    spare_bytes_ = sim::end_of_log(spare_).bytes;
    if (spare_bytes_ > sim::end_of_log(path_).bytes)
      copy_file(spare_, path_, std::filesystem::copy_options::overwrite_existing);
    end_ = sim::end_of_log(path_);
    if (exists(spare_)) resize_file(spare_, spare_bytes_);
    if (exists(path_)) resize_file(path_, end_.bytes);
  } catch (const std::filesystem::filesystem_error& error) {
    throw DiskError(error.what());
  }
  stream_.open(path_, std::ios::binary | std::ios::app);
  if (end_.bytes == 0) write(end_.begin(manifest.model));
}

void ChangeFile::append(const sim::LogEntry& entry) { write(end_.add(entry)); }

void ChangeFile::write(ByteView bytes) {
  is_secure_ = false;
  stream_.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  require_written(stream_, path_);
}

void ChangeFile::secure() {
  if (is_secure_) return;
  sync_file(path_);
  if (spare_bytes_ < end_.bytes) {
    std::ifstream log(path_, std::ios::binary);
    std::ofstream spare(spare_, std::ios::binary | std::ios::app);
    spare << log.seekg(static_cast<std::streamoff>(spare_bytes_)).rdbuf();
    require_written(spare, spare_);
    spare_bytes_ = end_.bytes;
  }
  sync_file(spare_);
  make_system_disk()->sync_folder(path_.parent_path());
  is_secure_ = true;
}

}  // namespace spikemux::launch
