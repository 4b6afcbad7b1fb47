// A file server in memory, and clients with the caches and repeated requests of NFS.
#pragma once

#include <cerrno>
#include <map>
#include <random>

#include "checkpoint/witness/folder_calls.hpp"

namespace spikemux::simulation {

struct Node {
  using Names = std::map<std::string, std::shared_ptr<Node>>;

  bool is_removed = false;
  Names names, synced_names;
  Bytes content, synced_content;

  std::shared_ptr<Node> find(const std::string& name) const {
    const auto found = names.find(name);
    return found == names.end() ? nullptr : found->second;
  }

  /// Keeps or drops what was not synced, here and below.
  void lose_power(std::mt19937_64& random) {
    if (random() % 2 == 0) names = synced_names;
    if (random() % 2 == 0) content = synced_content;
    synced_names = names;
    synced_content = content;
    is_removed = false;
    for (const auto& [name, node] : names) node->lose_power(random);
  }
};

class NetworkFolder final : public FolderCalls {
 public:
  /// In percent.
  struct Rates {
    unsigned cached = 0;  ///< that what a cache holds is used
    unsigned repeated = 0;
    unsigned failed = 0;
  };

  /// `pause` lets other machines act, before and after each request.
  NetworkFolder(std::shared_ptr<Node> root, Rates rates, std::uint64_t seed, std::function<void()> pause)
      : root_(std::move(root)), rates_(rates), random_(seed), pause_(std::move(pause)) {}

  int make_folder(const Path& folder) override {
    return change(folder, [&](Node& parent) {
      return parent.names.emplace(folder.filename(), std::make_shared<Node>()).second ? 0 : EEXIST;
    });
  }

  int remove_folder(const Path& folder) override {
    if (!walk(folder)) return ENOENT;
    return change(folder, [&](Node& parent) {
      const auto node = parent.find(folder.filename());
      if (!node) return ENOENT;
      if (!node->names.empty()) return ENOTEMPTY;
      node->is_removed = true;
      parent.names.erase(folder.filename());
      return 0;
    });
  }

  int rename(const Path& from, const Path& to) override {
    if (!walk(from)) return ENOENT;
    walk(to);
    const int error = change(from, [&](Node& parent) {
      const auto node = parent.find(from.filename());
      if (!node) return ENOENT;
      if (const auto old = parent.find(to.filename())) {
        if (!old->names.empty()) return ENOTEMPTY;
        old->is_removed = true;
      }
      parent.names.erase(from.filename());
      parent.names[to.filename()] = node;
      return 0;
    });
    if (error == 0) forget(to);
    return error;
  }

  std::vector<std::string> list(const Path& folder) override {
    const auto node = open(folder);
    if (!node) return {};
    if (listings_.contains(node) && happens(rates_.cached)) return listings_[node];
    // A name that changes meanwhile may be listed or not.
    const Node::Names before = node->names;
    pause_();
    Node::Names seen = node->names;
    seen.insert(before.begin(), before.end());
    std::vector<std::string> names;
    for (const auto& [name, entry] : seen) {
      if ((before.contains(name) && node->names.contains(name)) || happens(50)) names.push_back(name);
    }
    return listings_[node] = names;
  }

  Bytes read(const Path& file) override {
    const auto node = open(file);
    return node ? node->content : Bytes();
  }

  void write(const Path& file, ByteView content) override {
    const auto node = std::make_shared<Node>();
    require(change(file, [&](Node& parent) {
      parent.names.emplace(file.filename(), node);
      return 0;
    }));
    node->content.assign(content.begin(), content.end());
    pause_();
    require(happens(rates_.failed) ? ENOSPC : 0);
    node->synced_content = node->content;
  }

  void remove_file(const Path& file) override {
    if (!walk(file)) return;
    const int error = change(file, [&](Node& parent) {
      if (const auto node = parent.find(file.filename())) node->is_removed = true;
      parent.names.erase(file.filename());
      return 0;
    });
    if (error != ENOENT) require(error);
  }

  void sync_folder(const Path& folder) override {
    const auto node = open(folder);
    require(node ? 0 : ENOENT);
    node->synced_names = node->names;
  }

 private:
  bool happens(unsigned percent) { return random_() % 100 < percent; }

  static void require(int error) {
    if (error != 0) throw DiskError(std::generic_category().message(error));
  }

  /// A cached name leads to its folder under any later name, and a cached missing one hides a new folder.
  std::shared_ptr<Node> walk(const Path& path) {
    std::shared_ptr<Node> node = root_;
    for (const Path& name : path.relative_path()) {
      const std::pair key(node, name.string());
      if (!known_.contains(key) || !happens(rates_.cached)) known_[key] = node->find(name);
      node = known_[key];
      if (!node) break;
    }
    return node;
  }

  void forget(const Path& path) { known_.erase({walk(path.parent_path()), path.filename()}); }

  std::shared_ptr<Node> open(const Path& path) {
    pause_();
    auto node = walk(path);
    pause_();
    require(happens(rates_.failed) ? EIO : 0);
    if (node && node->is_removed) {
      forget(path);
      require(ESTALE);
    }
    return node;
  }

  int change(const Path& path, const std::function<int(Node&)>& request) {
    const auto parent = walk(path.parent_path());
    if (!parent) return ENOENT;
    int error = 0;
    do {
      pause_();
      if (happens(rates_.failed)) return EIO;
      error = parent->is_removed ? ESTALE : request(*parent);
    } while (happens(rates_.repeated));
    pause_();
    listings_.erase(parent);
    known_.erase({parent, path.filename()});
    return happens(rates_.failed) ? EIO : error;
  }

  std::shared_ptr<Node> root_;
  Rates rates_;
  std::mt19937_64 random_;
  std::function<void()> pause_;
  std::map<std::pair<std::shared_ptr<Node>, std::string>, std::shared_ptr<Node>> known_;
  std::map<std::shared_ptr<Node>, std::vector<std::string>> listings_;
};

}  // namespace spikemux::simulation
