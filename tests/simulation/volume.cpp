#include "simulation/volume.hpp"

namespace spikemux::simulation {
namespace {

void for_each_inode(Inode& inode, const std::function<void(Inode&)>& visit) {
  visit(inode);
  for (const auto& entry : inode.entries) for_each_inode(*entry.second, visit);
}

/// Pages reach the disk in any order, and the length may have or not.
void lose_content(Inode& file, Chance* chance) {
  if (chance == nullptr || chance->one_in(2)) {
    file.content = file.durable_content;
  } else if (file.content != file.durable_content && !chance->one_in(3)) {
    const std::size_t kept = std::min(file.durable_content.size(), file.content.size());
    const std::size_t at = kept + chance->below(file.content.size() - kept + 1);
    if (chance->one_in(2)) file.content.resize(at);
    std::fill(file.content.begin() + at, file.content.begin() + std::min(at + 512, file.content.size()),
              std::byte{});
  }
  file.durable_content = file.content;
  file.sync_has_failed = false;
}

void lose_names(Inode& folder, Chance* chance) {
  const bool keeps_some = chance != nullptr && chance->one_in(2);
  for (const Inode::Change& change : folder.unsynced) {
    if (keeps_some && chance->one_in(2)) change.apply_to(folder.durable_entries);
  }
  folder.unsynced.clear();
  folder.entries = folder.durable_entries;
}

using Copies = std::map<const Inode*, Inode::Pointer>;

Inode::Pointer deep_copy(const Inode::Pointer& inode, Copies& copies) {
  if (!inode) return nullptr;
  Inode::Pointer& copy = copies[inode.get()];
  if (copy) return copy;
  copy = std::make_shared<Inode>(*inode);
  for (auto& entry : copy->entries) entry.second = deep_copy(entry.second, copies);
  for (auto& entry : copy->durable_entries) entry.second = deep_copy(entry.second, copies);
  for (Inode::Change& change : copy->unsynced) change.inode = deep_copy(change.inode, copies);
  return copy;
}

}  // namespace

void Inode::Change::apply_to(Entries& entries) const {
  entries.erase(removed);
  if (inode) entries[added] = inode;
}

void Inode::change(Change what) {
  what.apply_to(entries);
  unsynced.push_back(std::move(what));
}

void Inode::sync() {
  for (const Change& change : unsynced) change.apply_to(durable_entries);
  unsynced.clear();
  if (!sync_has_failed) durable_content = content;
}

Inode::Pointer Volume::find(const Path& path) const {
  const Inode::Pointer* inode = &root_;
  for (const Path& name : path) {
    if (name.empty() || name.native() == "/") continue;
    const auto entry = (*inode)->entries.find(name.native());
    if (entry == (*inode)->entries.end()) return nullptr;
    inode = &entry->second;
  }
  return *inode;
}

std::vector<Path> Volume::files_in(const Path& folder) const {
  const Inode::Pointer inode = find(folder);
  if (!inode) return {};
  if (!inode->is_folder) return {folder};
  std::vector<Path> files;
  for (const auto& entry : inode->entries) {
    const std::vector<Path> below = files_in(folder / entry.first);
    files.insert(files.end(), below.begin(), below.end());
  }
  return files;
}

void Volume::lose_power(Chance* chance) {
  ++power_losses;
  for_each_inode(*root_, [&](Inode& inode) { (inode.is_folder ? lose_names : lose_content)(inode, chance); });
}

void Volume::lose_client(Computer computer, Chance& chance) {
  for_each_inode(*root_, [&](Inode& inode) {
    if (!inode.is_folder && inode.writer == computer) lose_content(inode, &chance);
  });
}

void Volume::spoil(const Path& file, Chance& chance) {
  is_spoilt = true;
  Inode& inode = *find(file);
  if (inode.content.empty() || chance.one_in(4)) return remove(file);
  const std::size_t at = chance.below(inode.content.size());
  if (chance.one_in(3)) {
    inode.content.resize(at);
  } else {
    inode.content[at] ^= std::byte(1 << chance.below(8));
  }
  inode.durable_content = inode.content;
  inode.is_broken = at % 4 == 0;
  if (at % 4 == 1) inode.bad_sector = at;
}

void Volume::remove(const Path& path) {
  is_spoilt = true;
  Inode& folder = *find(path.parent_path());
  folder.change({path.filename(), {}, nullptr});
  folder.sync();
}

void Volume::flip_a_bit(const Path& file, Chance& chance) {
  is_spoilt = true;
  Bytes& content = find(file)->content;
  if (!content.empty()) content[chance.below(content.size())] ^= std::byte{1};
}

Volume Volume::clone() const {
  Volume copy = *this;
  Copies copies;
  copy.root_ = deep_copy(root_, copies);
  return copy;
}

void Volume::import(const Volume& from, const Path& folder, const Path& to) {
  Copies copies;
  const Inode::Pointer copy = deep_copy(from.find(folder), copies);
  if (!copy) return;
  make_disk({std::shared_ptr<Volume>(), this}, 0, nullptr)->make_folder(to.parent_path());
  find(to.parent_path())->change({{}, to.filename(), copy});
  for_each_inode(*root_, [](Inode& inode) { inode.sync(); });
}

}  // namespace spikemux::simulation
